package io.tidemark.cli.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import io.tidemark.cli.loopback.Token;
import io.tidemark.cli.user.HeadFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * The file with the secret that lets a program act as the gateway's identity. It outlasts the
 * gateway, so that programs go on after a restart.
 */
final class TokenFile {
  private static final int MOST_BYTES = 1024;

  private TokenFile() {}

  /** Beside the key that the token stands for, or with the user's state if that cannot be. */
  static Path beside(Path key) throws IOException {
    Path whole = key.toAbsolutePath().normalize();
    String name = whole.getFileName().toString().replaceFirst("\\.key$", "");
    Path first = whole.resolveSibling(name + ".token");
    if (Files.exists(first) || Files.isWritable(whole.resolveSibling(""))) {
      return first;
    }
    String place = Hashing.sha256().hashString(whole.toString(), StandardCharsets.UTF_8).toString();
    return Files.createDirectories(HeadFile.usersFolder())
        .resolve(name + "-" + place.substring(0, 12) + ".token");
  }

  /** Throws if anybody else could know the token, or could have chosen it. */
  static String readOrMake(Path file) throws IOException {
    if (Files.notExists(file, NOFOLLOW_LINKS)) {
      make(file);
    }
    String rights = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
    boolean isMine = Files.getOwner(file).equals(Files.getOwner(Path.of("/proc/self")));
    if (!rights.endsWith("------") || !isMine) {
      throw new IOException(
          "%s must be yours, and closed to all others (chmod 600). Delete it to get a new token"
              .formatted(file));
    }
    boolean isShort = Files.isRegularFile(file) && Files.size(file) <= MOST_BYTES;
    String token = isShort ? Files.readString(file, ISO_8859_1).strip() : "";
    if (!token.matches("[A-Za-z0-9._~+/=-]{32,}")) {
      throw new IOException(
          "%s has no token of at least 32 letters and digits. Delete it to get one, or name another file"
              .formatted(file));
    }
    return token;
  }

  /** The file appears whole, and of two gateways that start together one makes it. */
  private static void make(Path file) throws IOException {
    var onlyMine =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    Path draft = Files.createTempFile(file.resolveSibling(""), ".token", ".new", onlyMine);
    try {
      Files.writeString(draft, Token.random().text(), WRITE, SYNC);
      Files.createLink(file, draft);
    } catch (FileAlreadyExistsException _) {
      // The other's is read.
    } finally {
      Files.delete(draft);
    }
  }
}
