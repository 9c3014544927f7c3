package io.tidemark.sim;

import io.tidemark.log.LogPosition;
import io.tidemark.log.meta.Stored;
import java.util.List;
import java.util.Optional;

/**
 * What a start reads from the configuration and from small files in the data folder. Only {@link
 * StartFaults} sets these. For all others they stay {@link #UNREMARKABLE}.
 *
 * @param recorded the members that the data folder was founded with
 * @param configured the members in the configuration
 * @param incarnation 0 unless the configuration continues another cluster
 * @param flushed the log's position at the engine's last flush
 */
record StartFiles(
    boolean identityIsSound,
    Stored<List<String>> recorded,
    List<String> configured,
    long incarnation,
    Optional<LogPosition> flushed) {
  static final StartFiles UNREMARKABLE =
      new StartFiles(true, new Stored.Present<>(List.of()), List.of(), 0, Optional.empty());

  StartFiles withDamagedIdentity() {
    return new StartFiles(false, recorded, configured, incarnation, flushed);
  }

  StartFiles withMembers(Stored<List<String>> inFolder, List<String> inConfiguration) {
    return new StartFiles(identityIsSound, inFolder, inConfiguration, incarnation, flushed);
  }

  StartFiles withIncarnation(long term) {
    return new StartFiles(identityIsSound, recorded, configured, term, flushed);
  }

  StartFiles withFlushed(LogPosition position) {
    return new StartFiles(
        identityIsSound, recorded, configured, incarnation, Optional.of(position));
  }
}
