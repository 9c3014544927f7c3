package io.tidemark.lab.cluster;

import io.tidemark.server.config.Address;
import io.tidemark.server.config.NodeConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Where one node of a local cluster runs: its region and its three loopback ports. */
record Machine(String name, String region, NodeConfig.Listen listen, boolean votes) {

  /**
   * Deals the voters to the regions in turn, and lists them region by region. The first region's
   * non-voters come last.
   */
  static List<Machine> place(ClusterOptions options) throws IOException {
    int voters = options.voters;
    int all = voters + options.nonVoters;
    int base = options.basePort == 0 ? Ports.find(3 * all) : options.basePort;
    for (int port = base; port < base + 3 * all; port++) {
      if (!Ports.areFree(port, 1)) {
        throw new IOException("port " + port + " is not free; choose another base port");
      }
    }
    var machines = new ArrayList<Machine>();
    for (int r = 0; r < options.regions.size(); r++) {
      String region = options.regions.get(r);
      for (int n = 1; n <= Math.ceilDiv(voters - r, options.regions.size()); n++) {
        machines.add(
            new Machine(region + "-" + n, region, ports(base + machines.size(), all), true));
      }
    }
    String first = options.regions.getFirst();
    for (int n = Math.ceilDiv(voters, options.regions.size()) + 1; machines.size() < all; n++) {
      machines.add(new Machine(first + "-" + n, first, ports(base + machines.size(), all), false));
    }
    return machines;
  }

  /** The same node at a new address. */
  Machine moved() throws IOException {
    return new Machine(name, region, ports(Ports.find(3), 1), votes);
  }

  private static NodeConfig.Listen ports(int first, int step) {
    return new NodeConfig.Listen(
        Address.loopback(first),
        Address.loopback(first + step),
        Address.loopback(first + 2 * step));
  }
}
