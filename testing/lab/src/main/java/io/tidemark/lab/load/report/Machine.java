package io.tidemark.lab.load.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.api.Json;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;

/** What a reader of a figure needs to know about the machine that drove the load. */
final class Machine {
  private Machine() {}

  static ObjectNode describe() {
    ObjectNode machine = Json.MAPPER.createObjectNode();
    machine
        .put("cpu", firstLine("/proc/cpuinfo", "model name"))
        .put("cores", Runtime.getRuntime().availableProcessors())
        .put("memory", firstLine("/proc/meminfo", "MemTotal"))
        .put("tcp_congestion_control", firstLine("/proc/sys/net/ipv4/tcp_congestion_control", ""))
        .put("java", Runtime.version().toString())
        .put("collector", collector());
    ObjectNode mtu = machine.putObject("mtu");
    try {
      for (NetworkInterface link : Collections.list(NetworkInterface.getNetworkInterfaces())) {
        mtu.put(link.getName(), link.getMTU());
      }
    } catch (SocketException e) {
      mtu.put("unknown", e.toString());
    }
    return machine;
  }

  private static String collector() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .map(GarbageCollectorMXBean::getName)
        .findFirst()
        .orElse("unknown")
        .split(" ", 2)[0];
  }

  /** What follows the colon, if any, in the first line with this start. */
  private static String firstLine(String file, String start) {
    try (var lines = Files.lines(Path.of(file))) {
      return lines
          .filter(line -> line.startsWith(start))
          .map(line -> line.substring(line.indexOf(':') + 1).strip())
          .findFirst()
          .orElse("unknown");
    } catch (IOException _) {
      return "unknown";
    }
  }
}
