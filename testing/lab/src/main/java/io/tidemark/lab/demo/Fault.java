package io.tidemark.lab.demo;

import io.tidemark.lab.cluster.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** One fault, or its undoing, as {@code tidemark fault} asks for it. */
public record Fault(Kind kind, List<String> nodes) {
  /** What to do. */
  public enum Kind {
    PARTITION,
    HEAL,
    KILL,
    START,
    PAUSE,
    RESUME,
    STARVE,
    STRAND;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Fault {
    nodes = List.copyOf(nodes);
    boolean takesNone = kind == Kind.HEAL || kind == Kind.STRAND;
    if (nodes.isEmpty() != takesNone) {
      throw new IllegalArgumentException(
          kind + (takesNone ? " takes no node" : " needs the name of a node"));
    }
  }

  /** Returns once the fault has taken effect, with what to tell the user. */
  String applyTo(LocalCluster cluster) throws IOException {
    var processes = nodes.stream().map(cluster::process).toList();
    switch (kind) {
      case PARTITION -> cluster.network().partition(nodes);
      case HEAL -> {
        cluster.network().heal();
        cluster.file().names().forEach(node -> cluster.process(node).endStarvation());
      }
      case KILL -> processes.forEach(process -> process.kill());
      case START -> cluster.start(nodes);
      case PAUSE -> processes.forEach(process -> process.pause());
      case RESUME -> processes.forEach(process -> process.resume());
      case STARVE -> {
        return starve(cluster);
      }
      case STRAND -> {
        return Stranding.play(cluster);
      }
    }
    return "done: " + this;
  }

  private String starve(LocalCluster cluster) throws IOException {
    var account = new StringBuilder("done: " + this);
    for (String node : nodes) {
      double percent = 100 * cluster.process(node).starve();
      account.append("\n%s has %.1f%% of a core, until resume or heal".formatted(node, percent));
    }
    return account.toString();
  }

  @Override
  public String toString() {
    return (kind + " " + String.join(" ", nodes)).strip();
  }
}
