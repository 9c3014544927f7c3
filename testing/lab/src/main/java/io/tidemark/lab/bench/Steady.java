package io.tidemark.lab.bench;

import picocli.CommandLine.Command;

@Command(name = "steady", description = "The reference traffic at one rate.")
class Steady extends Scenario {
  @Override
  void play(Session session) {
    session.headline(session.play(warmUp(rate).then(rate, measured())));
  }
}
