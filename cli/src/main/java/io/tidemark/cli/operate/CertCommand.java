package io.tidemark.cli.operate;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.cli.operate.Register.Entry;
import io.tidemark.cli.operate.Register.State;
import io.tidemark.cli.user.FolderOption;
import io.tidemark.cli.user.Text;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.ClusterFile.KeyFiles;
import io.tidemark.lab.cluster.ClusterFolder;
import io.tidemark.lab.cluster.Nodes;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.identity.Credential;
import io.tidemark.server.identity.Identity;
import io.tidemark.wire.v1.RevokeRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Issues, rotates and revokes certificates. None of it needs a restart. */
@Command(name = "cert", description = "Issue, rotate, revoke and list certificates.")
public final class CertCommand {
  @Mixin FolderOption folder = new FolderOption();

  /** How long a new certificate lasts. */
  static final class Validity {
    @Option(
        names = "--days",
        paramLabel = "N",
        description = "How long it is valid. Default: ${DEFAULT-VALUE}.")
    int days = (int) CertificateAuthority.DEFAULT_VALIDITY.toDays();

    Duration duration() {
      if (days < 1) {
        throw new IllegalArgumentException("--days must be at least 1");
      }
      return Duration.ofDays(days);
    }
  }

  /** What to revoke. */
  static final class Target {
    @Option(names = "--serial", description = "One certificate, by its serial number.")
    String serial = "";

    @Option(names = "--name", description = "Every certificate of this identity, for good.")
    String name = "";

    boolean means(Entry entry) {
      return entry.name().equals(name)
          || entry.identity().serial().equalsIgnoreCase(serial.replace(":", ""));
    }
  }

  @Command(description = "Issue a certificate and key for a new client.")
  void issue(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--role",
              paramLabel = "ROLE",
              defaultValue = "member",
              description = "member (default), operator, auditor or admin.")
          Role role,
      @Mixin Validity validity)
      throws IOException {
    ClusterFile cluster = folder.cluster();
    var principal = new Principal(name, role);
    KeyFiles files = cluster.keyFiles(name);
    if (role == Role.NODE || cluster.names().contains(name)) {
      throw new IllegalArgumentException(
          "nodes get their certificates from init, replace and cert rotate");
    }
    if (Files.exists(Path.of(files.cert()))) {
      throw new IllegalArgumentException(
          files.cert() + " exists; 'cert rotate' renews a certificate");
    }
    write(cluster.authority().issue(principal, List.of(), validity.duration()), files);
  }

  @Command(
      description = "Give a client or a node a new certificate and key. The old pair stays valid.")
  void rotate(@Parameters(paramLabel = "NAME") String name, @Mixin Validity validity)
      throws IOException {
    ClusterFile cluster = folder.cluster();
    KeyFiles files = cluster.keyFiles(name);
    if (cluster.names().contains(name)) {
      var tls = ClusterFolder.open(folder.path()).tls(name);
      files = new KeyFiles(tls.cert().toString(), tls.key().toString());
    }
    Credential old = Credential.read(Path.of(files.cert()), Path.of(files.key()));
    Credential renewed =
        cluster.authority().issue(old.identity().principal(), old.hosts(), validity.duration());
    register().note(Path.of(files.cert()), State.REPLACED);
    write(renewed, files);
    System.out.printf(
        "%nOnce its holder uses the new files, retire the old pair:%n"
            + "  tidemark cert revoke --dir %s --serial %s%n",
        folder.path(), old.identity().serial());
  }

  @Command(description = "Shut a certificate or an identity out of the running cluster.")
  void revoke(
      @ArgGroup(multiplicity = "1") Target target,
      @Option(
              names = "--force",
              description =
                  "Also if this folder did not issue it, or a running node still uses it.")
          boolean force)
      throws IOException {
    ClusterFile cluster = folder.cluster();
    Register register = register();
    List<Entry> meant = register.entries().stream().filter(target::means).toList();
    if (meant.isEmpty() && !force) {
      throw new IllegalArgumentException(
          "this folder did not issue %s, so nothing was revoked; see 'tidemark cert list', or add --force"
              .formatted(target.serial + target.name));
    }
    try (var nodes = new Nodes(() -> cluster)) {
      if (!force && target.name.isEmpty()) {
        requireUnused(meant.getFirst(), nodes);
      }
      System.out.println(
          nodes.revoke(
              RevokeRequest.newBuilder().setSerial(target.serial).setName(target.name).build()));
    }
    for (Entry entry : meant) {
      register.note(entry.file(), State.REVOKED);
    }
  }

  @Command(
      description = "List the certificates that this folder issued, the first to expire first.")
  void list() throws IOException {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("NAME", "ROLE", "SERIAL", "EXPIRES", "STATE"));
    for (Entry entry : register().entries()) {
      Identity identity = entry.identity();
      rows.add(
          List.of(
              entry.name(),
              role(identity),
              identity.serial(),
              identity.expiry().toString(),
              entry.state().word));
    }
    System.out.println(Text.table(rows));
  }

  private Register register() throws IOException {
    return new Register(folder.cluster(), ClusterFolder.open(folder.path()));
  }

  /** A rotation whose files never reached the node would otherwise end by shutting it out. */
  private static void requireUnused(Entry entry, Nodes nodes) {
    if (nodes.names().contains(entry.name())
        && nodes.presented(entry.name()).equals(Optional.of(entry.identity()))) {
      throw new IllegalStateException(
          ("%s still uses this certificate, so nothing was revoked. Give it the files from 'tidemark"
                  + " cert rotate' and read its log, or add --force to shut it out")
              .formatted(entry.name()));
    }
  }

  private static String role(Identity identity) {
    return identity.principal().role().name().toLowerCase(Locale.ROOT);
  }

  private static void write(Credential credential, KeyFiles files) throws IOException {
    credential.write(Path.of(files.cert()), Path.of(files.key()));
    Identity identity = credential.identity();
    System.out.printf(
        "identity  %s (%s)%nserial    %s%nexpires   %s%ncert      %s%nkey       %s%n",
        identity.principal().name(),
        role(identity),
        identity.serial(),
        identity.expiry(),
        files.cert(),
        files.key());
  }
}
