package io.tidemark.lab.size;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.client.Write;
import io.tidemark.lab.load.Call;
import io.tidemark.lab.load.traffic.Generator;
import io.tidemark.lab.load.traffic.Population;
import io.tidemark.lab.load.traffic.RequestIdStyle;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;

/** Turns the load's orders into requests, as a node's front would. One thread. */
final class Requests {
  private final Generator generator;
  private final RequestIdStyle ids;
  private final long startNanos = System.nanoTime();

  Requests(Generator.Shared shared, int stream) {
    this.generator = new Generator(shared, shared.population().allBanks(), stream, "");
    this.ids = shared.traffic().requestIds;
  }

  Request next() {
    generator.advanceTo(System.nanoTime() - startNanos);
    int bank = generator.sender();
    long now = System.currentTimeMillis();
    Principal caller = new Principal(Population.name(bank), Role.MEMBER);
    Call call = Call.of(generator.order(bank));
    Bytes arguments = Json.write(call.arguments());
    Write write = ids.name(bank, Write.callJson(call.procedure(), arguments));
    return new Request(
        caller,
        Bytes.utf8(write.requestId()),
        now,
        new Operation.Call(call.procedure(), arguments));
  }
}
