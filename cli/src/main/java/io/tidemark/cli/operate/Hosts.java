package io.tidemark.cli.operate;

import io.tidemark.server.config.Address;
import io.tidemark.server.config.NodeConfig.Listen;
import io.tidemark.server.config.NodeConfig.Member;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** How a host on the command line becomes a member with three ports in a row. */
final class Hosts {
  private static final int DEFAULT_PORT = 7400;

  private Hosts() {}

  /** Names the hosts in arguments such as {@code east=a,b:7500} after their regions. */
  static List<Member> members(List<String> regions) {
    var members = new ArrayList<Member>();
    for (String argument : regions) {
      String[] parts = argument.split("=", 2);
      if (parts.length != 2 || List.of(parts[1].split(",", -1)).contains("")) {
        throw new IllegalArgumentException(
            "'" + argument + "' is not of the form REGION=HOST,HOST, with no spaces");
      }
      for (String host : parts[1].split(",", -1)) {
        long number = 1 + members.stream().filter(m -> m.region().equals(parts[0])).count();
        members.add(member(parts[0] + "-" + number, parts[0], host));
      }
    }
    requireReachable(members);
    return members;
  }

  static Member member(String name, String region, String host) {
    Address given = Address.parse(host.matches(".*:[0-9]+") ? host : host + ":" + DEFAULT_PORT);
    // TLS names a host without its final dot, so the certificate and the URL must too.
    Address client = new Address(given.host().replaceFirst("\\.$", ""), given.port());
    return new Member(
        name, region, new Address(client.host(), client.port() + 1), client.httpsUrl());
  }

  static Listen listen(Member member, boolean openMetrics) {
    Address client = Address.of(member.url());
    boolean local = member.isOnLoopback();
    String host = local ? client.host() : "0.0.0.0";
    return new Listen(
        new Address(host, client.port()),
        new Address(host, client.port() + 1),
        new Address(local || openMetrics ? host : "127.0.0.1", client.port() + 2));
  }

  /** Whether the member's host is this machine. It looks the name up. */
  static boolean isHere(Member member) throws SocketException {
    InetAddress address = Address.of(member.url()).resolve().getAddress();
    return address != null
        && (address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null);
  }

  /** Whether some machine has two of these nodes. */
  static boolean shareOne(List<Member> members) {
    return countMachines(members) < members.size();
  }

  static long countMachines(List<Member> members) {
    return members.stream().map(Member::host).distinct().count();
  }

  /** Refuses addresses under which the members could not all reach each other. */
  static void requireReachable(List<Member> members) {
    if (members.stream().map(Member::isOnLoopback).distinct().count() > 1) {
      throw new IllegalArgumentException(
          "other machines cannot reach a node on loopback; give its host's name or address");
    }
    var taken = new HashSet<Address>();
    for (Member member : members) {
      Address client = Address.of(member.url());
      for (int port = client.port(); port < client.port() + 3; port++) {
        if (!taken.add(new Address(client.host(), port))) {
          throw new IllegalArgumentException(
              "two nodes would use port "
                  + port
                  + " of "
                  + client.host()
                  + "; each takes three in a row");
        }
      }
    }
  }
}
