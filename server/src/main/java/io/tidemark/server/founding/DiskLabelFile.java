package io.tidemark.server.founding;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.log.BirthMark;
import io.tidemark.log.DataFolder;
import io.tidemark.log.FileEnvelope;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.log.meta.MetaFile;
import io.tidemark.log.meta.Stored;
import io.tidemark.replica.founding.DiskLabel;
import io.tidemark.replica.founding.FoundingOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a data folder's {@link DiskLabel}. A copy of the folder is another disk, with another ID.
 */
public final class DiskLabelFile {
  private static final Logger LOG = LoggerFactory.getLogger(DiskLabelFile.class);
  private static final FileEnvelope FORMAT = new FileEnvelope("TMDL", 1, "disk label");

  private final MetaFile<DiskLabel> file;
  private final BirthMark birth;

  public DiskLabelFile(DataFolder data) {
    this(data.path().resolve(DataFolder.LABEL_FOLDER));
  }

  private DiskLabelFile(Path folder) {
    file =
        MetaFile.ofText(
            new FileDisk(folder), "label", FORMAT, DiskLabelFile::format, DiskLabelFile::parse);
    birth = new BirthMark(folder);
  }

  /** The label of a data folder that a node may be running on, if it has one. It writes nothing. */
  public static Optional<DiskLabel> peek(Path data) {
    return Optional.of(data.resolve(DataFolder.LABEL_FOLDER))
        .filter(Files::isDirectory)
        .flatMap(folder -> new DiskLabelFile(folder).ifValid());
  }

  /**
   * Reads the label, after making a new one if it is absent, copied or damaged. A new label is
   * always safe, since no order names it.
   */
  public DiskLabel read() {
    return ifValid().orElseGet(this::renew);
  }

  private Optional<DiskLabel> ifValid() {
    Stored<DiskLabel> stored = file.read();
    if (stored.isDamaged()) {
      LOG.warn("{} is damaged. The disk gets a new ID, which no founding order names", file);
    }
    return stored.ifSound().filter(_ -> !birth.showsACopy());
  }

  /** Gives the disk a new ID, which voids every order that has named it. */
  @CanIgnoreReturnValue
  public DiskLabel renew() {
    file.delete(); // Or a crash could leave a copied label beside a new birth mark.
    birth.renew();
    var label = new DiskLabel(UUID.randomUUID().toString());
    file.write(label);
    return label;
  }

  public void write(DiskLabel label) {
    file.write(label);
  }

  private static String format(DiskLabel label) {
    FoundingOrder order = label.order();
    return label.id() + "\n" + label.used() + "\n" + (order == null ? "" : order.text());
  }

  private static DiskLabel parse(String text) {
    String[] parts = text.split("\n", 3);
    FoundingOrder order = parts[2].isEmpty() ? null : FoundingOrder.parse(parts[2]);
    return new DiskLabel(parts[0], order, Boolean.parseBoolean(parts[1]));
  }
}
