package io.tidemark.server.config;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import io.tidemark.server.config.NodeConfig.Budget;
import io.tidemark.server.config.NodeConfig.Listen;
import io.tidemark.server.config.NodeConfig.Member;
import io.tidemark.server.config.NodeConfig.Tls;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;

/**
 * Reads and writes a node's TOML file. Relative paths count from the file's folder, so a folder
 * with a configuration and its certificates can be copied to another machine whole.
 */
public final class ConfigFile {
  private static final int FORMAT = 1;

  private ConfigFile() {}

  /**
   * Reads and checks a file.
   *
   * @throws ConfigException naming the file and the setting at fault
   */
  public static NodeConfig read(Path file) {
    return read(file, text -> resolve(file, Path.of(text)));
  }

  /**
   * Like {@link #read}, but leaves each path as the file gives it. Use it on a file that is to be
   * written again: it will run on another machine, where its folder is another.
   */
  public static NodeConfig readAsWritten(Path file) {
    return read(file, Path::of);
  }

  /** What a path in this file means on this machine. */
  public static Path resolve(Path file, Path written) {
    return file.toAbsolutePath().resolveSibling(written).normalize();
  }

  private static NodeConfig read(Path file, Function<String, Path> path) {
    try {
      String text = Files.readString(file).replaceFirst("^\\uFEFF", ""); // Notepad adds the mark.
      return parse(new TomlMapper().readTree(text), path);
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + ": no such file", e);
    } catch (CharacterCodingException e) {
      throw new ConfigException(file + ": not UTF-8 text; save it in that encoding", e);
    } catch (JsonProcessingException e) {
      String line = e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr();
      throw new ConfigException(file + ": not TOML" + line + ": " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new ConfigException(file + ": cannot be read: " + e, e);
    } catch (ConfigException e) {
      throw new ConfigException(file + ": " + e.getMessage(), e);
    }
  }

  /** Writes a file that {@link #readAsWritten} reads back equal, replacing it at once. */
  public static void write(NodeConfig config, Path file) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    Files.writeString(draft, format(config));
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static NodeConfig parse(JsonNode tree, Function<String, Path> path) {
    if (!tree.path("format").isIntegralNumber() || tree.path("format").asLong() != FORMAT) {
      throw new ConfigException(
          "format", "must be " + FORMAT + ", the only one this version reads");
    }
    var top =
        new Section(
            "",
            tree,
            "format",
            "cluster",
            "incarnation",
            "name",
            "data",
            "witness",
            "applications",
            "listen",
            "tls",
            "budget",
            "archive",
            "member");
    String cluster = top.required("cluster", identity());
    String name = top.required("name", identity());
    Section ports = top.section("listen", "client", "peer", "operations");
    var listen =
        new Listen(
            ports.required("client", Address::parse),
            ports.required("peer", Address::parse),
            ports.required("operations", Address::parse));
    listen.requireDistinct();
    Section tls = top.section("tls", "ca", "cert", "key");
    return new NodeConfig(
        cluster,
        name,
        top.required("data", path),
        top.optional("witness", path, NodeConfig.defaultWitness(cluster, name)),
        listen,
        new Tls(tls.required("ca", path), tls.required("cert", path), tls.required("key", path)),
        top.sections("member", "name", "region", "peer", "url", "generation").stream()
            .map(ConfigFile::member)
            .toList(),
        top.list("applications", path),
        budget(top),
        top.optional("incarnation", Long::parseUnsignedLong, 0L),
        tree.has("archive") ? archive(top, path) : null);
  }

  private static ArchiveConfig archive(Section top, Function<String, Path> path) {
    Section archive = top.section("archive", "url", "key", "delay", "retention", "own_disk");
    return new ArchiveConfig(
        archive.required("url", URI::create),
        archive.required("key", path),
        archive.optional("delay", Units::parseDuration, ArchiveConfig.DEFAULT_DELAY),
        archive
            .<Optional<Duration>>optional(
                "retention", text -> Optional.of(Units.parseDuration(text)), Optional.empty())
            .orElse(null),
        archive.flag("own_disk"));
  }

  private static Member member(Section member) {
    return new Member(
        member.required("name", identity()),
        member.required("region", identity()),
        member.required("peer", Address::parse),
        member.required("url", URI::create),
        member.optional("generation", Integer::parseInt, 0));
  }

  private static Budget budget(Section top) {
    Section budget =
        top.section(
            "budget",
            "memory",
            "history_retention",
            "history_disk",
            "log_disk",
            "request_retention",
            "record_retention");
    Budget usual = Budget.DEFAULT;
    return new Budget(
        budget.optional("memory", Units::parseSize, usual.memoryBytes()),
        budget.optional("history_retention", Units::parseDuration, usual.historyRetention()),
        budget.optional("history_disk", Units::parseSize, usual.historyDiskBytes()),
        budget.optional("log_disk", Units::parseSize, usual.logDiskBytes()),
        budget.optional("request_retention", Units::parseDuration, usual.requestRetention()),
        budget.optional("record_retention", Units::parseDuration, usual.recordRetention()));
  }

  private static String format(NodeConfig config) {
    Budget budget = config.budget();
    return """
        format = %s
        cluster = %s
        %sname = %s
        data = %s
        witness = %s
        applications = [%s]

        [listen]
        client = %s
        peer = %s
        operations = %s

        [tls]
        ca = %s
        cert = %s
        key = %s

        [budget]
        %shistory_retention = %s
        history_disk = %s
        log_disk = %s
        request_retention = %s
        record_retention = %s
        %s%s"""
        .formatted(
            FORMAT,
            quote(config.cluster()),
            config.incarnation() == 0 ? "" : "incarnation = " + quote(config.incarnation()) + "\n",
            quote(config.name()),
            quote(config.data()),
            quote(config.witness()),
            config.applications().stream().map(ConfigFile::quote).collect(joining(", ")),
            quote(config.listen().client()),
            quote(config.listen().peer()),
            quote(config.listen().operations()),
            quote(config.tls().ca()),
            quote(config.tls().cert()),
            quote(config.tls().key()),
            budget.limitsMemory()
                ? "memory = " + quote(Units.formatSize(budget.memoryBytes())) + "\n"
                : "",
            quote(Units.formatDuration(budget.historyRetention())),
            quote(Units.formatSize(budget.historyDiskBytes())),
            quote(Units.formatSize(budget.logDiskBytes())),
            quote(Units.formatDuration(budget.requestRetention())),
            quote(Units.formatDuration(budget.recordRetention())),
            config.archive() == null ? "" : format(config.archive()),
            config.members().stream().map(ConfigFile::format).collect(joining()));
  }

  private static String format(ArchiveConfig archive) {
    Duration retention = archive.retention();
    return "\n[archive]\nurl = %s\nkey = %s\ndelay = %s\n%s%s"
        .formatted(
            quote(archive.url()),
            quote(archive.key()),
            quote(Units.formatDuration(archive.delay())),
            retention == null ? "" : "retention = " + quote(Units.formatDuration(retention)) + "\n",
            archive.mayBeOnOwnDisk() ? "own_disk = true\n" : "");
  }

  private static String format(Member member) {
    return "\n[[member]]\nname = %s\nregion = %s\npeer = %s\nurl = %s\n%s"
        .formatted(
            quote(member.name()),
            quote(member.region()),
            quote(member.peer()),
            quote(member.url()),
            member.generation() == 0 ? "" : "generation = " + quote(member.generation()) + "\n");
  }

  /** A JSON string is also a TOML basic string. */
  private static String quote(Object value) {
    return TextNode.valueOf(value.toString()).toString();
  }
}
