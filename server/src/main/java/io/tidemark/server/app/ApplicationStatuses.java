package io.tidemark.server.app;

import io.tidemark.api.TxId;
import io.tidemark.store.Snapshot;
import io.tidemark.store.app.Census;
import io.tidemark.store.app.DeployedCatalogs;
import io.tidemark.store.app.Deployment;
import io.tidemark.store.app.HeldVersions;
import io.tidemark.store.app.Upgrades;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ApplicationStatus;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * What one node says of each application in its status.
 *
 * @param asOf the committed version that the rest was read at
 */
public record ApplicationStatuses(
    TxId asOf, Map<String, Deployment> deployments, boolean isAnyWanted) {
  public static final ApplicationStatuses UNREAD =
      new ApplicationStatuses(TxId.ZERO, Map.of(), false);

  public static ApplicationStatuses read(DeployedCatalogs catalogs, Snapshot committed) {
    return new ApplicationStatuses(
        committed.version(), catalogs.deployments(committed), Upgrades.isAnyWanted(committed));
  }

  public Deployment of(String application) {
    return deployments.getOrDefault(application, Deployment.NEW);
  }

  /** One status for each application that is deployed or held. */
  public List<ApplicationStatus> describe(HeldVersions own, Census census) {
    SortedSet<String> names = new TreeSet<>(deployments.keySet());
    names.addAll(own.held().keySet());
    return names.stream().map(name -> describe(name, own, census)).toList();
  }

  private ApplicationStatus describe(String name, HeldVersions own, Census census) {
    Deployment deployment = of(name);
    String listed = own.listed().getOrDefault(name, Deployment.NONE);
    ApplicationStatus.Builder status =
        ApplicationStatus.newBuilder()
            .setName(name)
            .setAsOf(Wire.version(asOf))
            .setIsAnyWanted(isAnyWanted)
            .setActive(deployment.active())
            .setListed(listed)
            .addAllHeld(own.held().getOrDefault(name, List.of()))
            .setStarting(
                deployment.active().equals(Deployment.NONE)
                    && !listed.equals(Deployment.NONE)
                    && listed.equals(census.unanimous(name))
                    && deployment.refused() == null);
    if (deployment.next() != null) {
      status.setNext(deployment.next().version());
    }
    if (deployment.refused() != null) {
      status.setRefused(deployment.refused().version()).setReason(deployment.refused().reason());
    }
    return status.build();
  }
}
