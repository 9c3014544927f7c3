package io.tidemark.lab.command;

import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.Verb;
import io.tidemark.lab.demo.Fault;
import io.tidemark.lab.demo.FaultLine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Injects a fault into a running demo. */
@Command(
    name = "fault",
    description = "Break or mend a running demo. Returns once the change has taken effect.",
    footer = {
      "",
      "  partition NODE...  cut these nodes from the others; clients still reach all",
      "  heal               end every partition and starvation",
      "  kill, start NODE   end a node with SIGKILL, and start it again",
      "  pause, resume NODE freeze a node with SIGSTOP, and let it go on",
      "  starve NODE        leave it a third of the processor time that it uses, until resume",
      "  strand             cut the leader off, write to it, and show the write turn Invalid"
    })
public final class FaultCommand implements Verb, Callable<Integer> {
  @Option(names = "--dir", description = "The demo's folder. Default: ${DEFAULT-VALUE}.")
  Path folder = Path.of(ClusterFolder.DEMO);

  @Parameters(index = "0", paramLabel = "FAULT", description = "One of ${COMPLETION-CANDIDATES}.")
  Fault.Kind kind = Fault.Kind.HEAL;

  @Parameters(index = "1..*", paramLabel = "NODE")
  List<String> nodes = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    System.out.println(FaultLine.send(folder, new Fault(kind, nodes)));
    return 0;
  }
}
