package io.tidemark.server.app;

import com.google.common.net.UrlEscapers;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * A jar's entries, checked once and kept compressed in memory. Java reads a class at its first use,
 * checks no checksum, and never tries a failed one again, so that read must not need the disk.
 */
final class JarInMemory {
  private static final int PIECE_BYTES = 256 << 10;
  private static final String UNKNOWN_TYPE = "content/unknown";

  record Entry(String realName, List<ByteBuffer> compressed, long size, CodeSource source) {
    InputStream open() {
      return new EntryStream(
          new ByteBufInputStream(Unpooled.wrappedBuffer(compressed.toArray(ByteBuffer[]::new))),
          size);
    }
  }

  /**
   * Knows how much is left, and fills an array in one read. No stream has to, but those of the
   * JDK's jars do, so code that relies on it passes its tests.
   */
  private static final class EntryStream extends InflaterInputStream {
    private long leftBytes;

    EntryStream(InputStream compressed, long size) {
      super(compressed);
      leftBytes = size;
    }

    @Override
    public int available() {
      return Math.clamp(leftBytes, 0, Integer.MAX_VALUE);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int done = 0;
      int last;
      do {
        last = super.read(into, offset + done, length - done);
        done += Math.max(0, last);
      } while (last > 0 && done < length);
      leftBytes -= done;
      return done > 0 ? done : last;
    }

    @Override
    public void close() throws IOException {
      leftBytes = 0;
      super.close();
    }
  }

  private final URL url;
  private final long modifiedMillis;
  private final @Nullable Manifest manifest;
  private final Map<String, Entry> entries = new HashMap<>();
  private final URLStreamHandler handler =
      new URLStreamHandler() {
        @Override
        protected URLConnection openConnection(URL resource) throws IOException {
          return new Connection(resource);
        }

        // A path that starts with a slash starts at the jar's root.
        @Override
        protected void parseURL(URL resolved, String spec, int start, int limit) {
          super.parseURL(resolved, spec, start, limit);
          if (resolved.getPath().startsWith("/")) {
            String path = url + "!" + resolved.getPath();
            setURL(
                resolved, "jar", "", -1, null, null, path, resolved.getQuery(), resolved.getRef());
          }
        }

        @Override
        protected int hashCode(URL resource) {
          return ofJdk(resource).hashCode();
        }

        @Override
        protected boolean sameFile(URL one, URL other) {
          return ofJdk(one).sameFile(other);
        }
      };

  JarInMemory(Path file) throws IOException {
    url = file.toUri().toURL();
    modifiedMillis = file.toFile().lastModified();
    try (var jar = new JarFile(file.toFile(), true, ZipFile.OPEN_READ, Runtime.version())) {
      manifest = jar.getManifest();
      // A merged jar can repeat a name. Java reads the entry that a look-up finds.
      for (String name : jar.versionedStream().map(JarEntry::getName).distinct().toList()) {
        JarEntry entry = jar.getJarEntry(name);
        var checksum = new CRC32();
        // Only once it has been read are its signers known.
        List<ByteBuffer> compressed =
            pack(new CheckedInputStream(jar.getInputStream(entry), checksum));
        if (checksum.getValue() != entry.getCrc()) {
          throw new IOException(name + " in " + file + " is damaged");
        }
        var source = new CodeSource(url, entry.getCodeSigners());
        var kept = new Entry(entry.getRealName(), compressed, entry.getSize(), source);
        entries.put(name, kept);
        entries.put(entry.getRealName(), kept);
      }
    }
  }

  /** A small heap has no room for large jars beside the window and the log. */
  private static List<ByteBuffer> pack(InputStream entry) throws IOException {
    List<ByteBuffer> pieces = new ArrayList<>();
    try (var in = new DeflaterInputStream(entry)) {
      for (byte[] piece = in.readNBytes(PIECE_BYTES);
          piece.length > 0;
          piece = in.readNBytes(PIECE_BYTES)) {
        pieces.add(ByteBuffer.allocateDirect(piece.length).put(piece).flip());
      }
    }
    return pieces;
  }

  URL url() {
    return url;
  }

  @Nullable Manifest manifest() {
    return manifest;
  }

  @Nullable Entry entry(String name) {
    return entries.get(name);
  }

  /** What the URL of each of its entries starts with. */
  String resourcePrefix() {
    return "jar:" + url + "!/";
  }

  /** It is spelt as usual, for libraries that look for the jar behind it. */
  URL resource(String name) {
    try {
      return URL.of(
          URI.create(
              resourcePrefix()
                  + UrlEscapers.urlFragmentEscaper()
                      .escape(Objects.requireNonNull(entries.get(name)).realName())),
          handler);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The same URL, for reading the disk. */
  private static URL ofJdk(URL resource) {
    try {
      return URI.create(resource.toString()).toURL();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class Connection extends JarURLConnection {
    Connection(URL resource) throws IOException {
      super(resource);
    }

    @Override
    public void connect() throws IOException {
      if (getEntryName() != null) {
        getInputStream().close();
      }
    }

    @Override
    public InputStream getInputStream() throws IOException {
      Entry entry = entries.get(getEntryName());
      if (entry == null) {
        throw new FileNotFoundException(getURL().toString());
      }
      return entry.open();
    }

    @Override
    public String getContentType() {
      try (var in = new BufferedInputStream(getInputStream())) {
        String type = guessContentTypeFromStream(in);
        return Objects.requireNonNullElse(
            type != null ? type : guessContentTypeFromName(getEntryName()), UNKNOWN_TYPE);
      } catch (IOException _) {
        return UNKNOWN_TYPE;
      }
    }

    @Override
    public long getContentLengthLong() {
      Entry entry = entries.get(getEntryName());
      return entry == null ? -1 : entry.size();
    }

    @Override
    public long getLastModified() {
      return modifiedMillis;
    }

    @Override
    public JarFile getJarFile() throws IOException {
      var ofFile = (JarURLConnection) ofJdk(getURL()).openConnection();
      ofFile.setUseCaches(useCaches);
      return ofFile.getJarFile();
    }
  }
}
