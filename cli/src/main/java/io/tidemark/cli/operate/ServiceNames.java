package io.tidemark.cli.operate;

import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The option that makes nodes' certificates good for a name that they share. */
final class ServiceNames {
  private final List<String> names = new ArrayList<>();

  @Option(
      names = "--service-name",
      paramLabel = "HOST",
      description =
          "Another name or address by which clients reach the nodes, such as a load balancer's."
              + " The folder remembers it for every later certificate of a node.")
  void set(List<String> given) {
    for (String name : given) {
      if (!InetAddresses.isInetAddress(name) && !InternetDomainName.isValid(name)) {
        throw new IllegalArgumentException(name + " is not a host name or an address");
      }
    }
    names.addAll(given);
  }

  List<String> given() {
    return names;
  }
}
