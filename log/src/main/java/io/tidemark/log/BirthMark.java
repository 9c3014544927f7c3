package io.tidemark.log;

import io.tidemark.log.disk.FileDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * An empty file that is named after the time of its own creation, which no tool that copies files
 * can keep. It so tells a folder from a copy of it, which may be of any age. An image of the whole
 * volume passes for the original, as may any copy where the file system records no such time.
 */
public record BirthMark(Path folder) {
  private static final String PREFIX = "born-";
  private static final String UNNAMED = "born.new";

  /** Whether the folder's files were copied here. One that was never marked is taken on trust. */
  public boolean showsACopy() {
    return marks().stream().anyMatch(name -> !name.equals(nameFor(name)));
  }

  /** Makes the folder an original. An earlier copy that is later written over it shows as one. */
  public void renew() {
    var disk = new FileDisk(folder);
    List<String> earlier = marks();
    disk.delete(UNNAMED);
    disk.create(UNNAMED).close();
    String name = nameFor(UNNAMED);
    disk.rename(UNNAMED, name);
    earlier.stream().filter(other -> !other.equals(name)).forEach(disk::delete);
    disk.syncFolder();
  }

  private List<String> marks() {
    return new FileDisk(folder).list().stream().filter(name -> name.startsWith(PREFIX)).toList();
  }

  private String nameFor(String file) {
    try {
      var attributes = Files.readAttributes(folder.resolve(file), BasicFileAttributes.class);
      return PREFIX + attributes.creationTime().to(TimeUnit.NANOSECONDS);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot examine " + folder.resolve(file), e);
    }
  }
}
