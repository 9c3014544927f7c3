package io.tidemark.log;

import io.tidemark.log.disk.FileDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * An empty file that is named after the time of its own creation, which no tool that copies files
 * can keep. It so tells a folder from a copy of it, which may be of any age. An image of the whole
 * volume passes for the original, as may any copy where the file system records no such time.
 *
 * <p>A symbolic link is named in the same way. When {@code cp} writes a copy over the original, it
 * keeps the files that are there, but makes each link anew.
 */
public record BirthMark(Path folder) {
  private static final String PREFIX = "born-";
  private static final String LINK = ".link";
  private static final String UNNAMED = "born.new";

  /** Whether the folder's files were copied here. One that was never marked is taken on trust. */
  public boolean showsACopy() {
    return marks().stream().anyMatch(name -> !name.replace(LINK, "").equals(nameFor(name)));
  }

  /** Makes the folder an original. An earlier copy that is later written over it shows as one. */
  public void renew() {
    var disk = new FileDisk(folder);
    List<String> earlier = marks();
    disk.delete(UNNAMED);
    disk.create(UNNAMED).close();
    String name = nameFor(UNNAMED);
    disk.rename(UNNAMED, name);
    List<String> present = new ArrayList<>(List.of(name));
    if (linkTo(name)) {
      present.add(nameFor(UNNAMED) + LINK);
      disk.rename(UNNAMED, present.getLast());
    }
    earlier.stream().filter(other -> !present.contains(other)).forEach(disk::delete);
    disk.syncFolder();
  }

  /** Some file systems have no links. */
  private boolean linkTo(String name) {
    try {
      Files.createSymbolicLink(folder.resolve(UNNAMED), Path.of(name));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private List<String> marks() {
    return new FileDisk(folder).list().stream().filter(name -> name.startsWith(PREFIX)).toList();
  }

  private String nameFor(String file) {
    try {
      var attributes =
          Files.readAttributes(
              folder.resolve(file), BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
      return PREFIX + attributes.creationTime().to(TimeUnit.NANOSECONDS);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot examine " + folder.resolve(file), e);
    }
  }
}
