package io.tidemark.store.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Describes a version whose jars are in {@link StoredJars}.
 *
 * @param jars its own jar, and then those that it needs
 * @param providers the applications' classes in its own jar
 * @param applications their names
 * @param inLib see {@link ApplicationVersion#wasBuiltIn}
 * @param deployed whether an admin uploaded it. Otherwise it comes from the nodes' configurations
 */
public record StoredVersion(
    List<StoredJar> jars,
    List<String> providers,
    List<String> applications,
    boolean inLib,
    boolean deployed) {

  public StoredVersion {
    if (jars == null || providers == null || applications == null || jars.isEmpty()) {
      throw TidemarkException.badRequest("a version needs jars, providers and applications");
    }
    jars = List.copyOf(jars);
    providers = List.copyOf(providers);
    applications = List.copyOf(applications);
  }

  /** A jar's SHA-256, and those of its pieces in order. */
  public record StoredJar(String hash, List<String> pieces) {
    public StoredJar {
      if (hash == null || pieces == null) {
        throw TidemarkException.badRequest("a jar needs a hash and pieces");
      }
      pieces = List.copyOf(pieces);
    }

    public static StoredJar of(Bytes jar) {
      return new StoredJar(hashOf(jar), split(jar).stream().map(StoredVersion::hashOf).toList());
    }
  }

  /** Cuts a jar into the pieces in which it is stored. */
  public static List<Bytes> split(Bytes jar) {
    List<Bytes> pieces = new ArrayList<>();
    for (int at = 0; at < jar.length(); at += StoredJars.PIECE_BYTES) {
      pieces.add(jar.slice(at, Math.min(jar.length(), at + StoredJars.PIECE_BYTES)));
    }
    return pieces;
  }

  /** The name of the version with these jars: the hash of a lone jar, or else of their hashes. */
  public static String nameOf(List<String> jarHashes) {
    return jarHashes.size() == 1
        ? jarHashes.getFirst()
        : Hashing.sha256().hashString(String.join(" ", jarHashes), UTF_8).toString();
  }

  public String name() {
    return nameOf(jars.stream().map(StoredJar::hash).toList());
  }

  Stream<String> pieces() {
    return jars.stream().flatMap(jar -> jar.pieces().stream());
  }

  static String hashOf(Bytes bytes) {
    return Hashing.sha256().hashBytes(bytes.array()).toString();
  }
}
