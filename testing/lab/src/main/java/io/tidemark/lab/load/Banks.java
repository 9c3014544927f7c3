package io.tidemark.lab.load;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Verify;
import com.google.common.base.VerifyException;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxStatus;
import io.tidemark.client.Outcome;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Transport;
import io.tidemark.client.TxHandle;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.load.drive.Target;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Generator;
import io.tidemark.lab.load.traffic.Order;
import io.tidemark.lab.load.traffic.Population;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * This driver's banks, each with its own certificate and as many clients as its share earns it.
 * Nettings are sent by the operator, from the region of the bank whose turn it was.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every outcome, a failure too, goes to a listener.
final class Banks implements Target, AutoCloseable {
  private static final Principal OPERATOR = new Principal("netting-operator", Role.OPERATOR);

  /** A bank stays with one client for 2^18 ns, so that a clump is sent as one. */
  private static final int CLIENT_TURN_BITS = 18;

  private static final Executor A_LITTLE_LATER =
      CompletableFuture.delayedExecutor(100, MILLISECONDS);

  private final Generator.Shared shared;
  private final Application application;
  private final Population population;
  private final List<String> seats;
  private final Watch watch;
  private final CallerTime callerTime;

  /** By the node that their banks keep to, so that none waits in this process for another's. */
  private final Map<String, Transport> transports = new HashMap<>();

  private final List<List<TidemarkClient>> byBank = new ArrayList<>();
  private final Map<String, List<TidemarkClient>> operators = new HashMap<>();
  private final List<TidemarkClient> all = new ArrayList<>();

  /** If files are short, only each bank's first client does. The others keep to their region. */
  private final boolean allReachEveryNode;

  private int regionalClients;
  private int regionalConnections;
  private volatile boolean closed;

  /** Starts connecting. {@code clientsInAll} is for all drivers together. */
  Banks(
      Clients clients,
      Generator.Shared shared,
      Placement placement,
      int clientsInAll,
      Watch watch,
      CallerTime callerTime) {
    this.callerTime = callerTime;
    this.shared = shared;
    application = Application.of(shared.traffic());
    population = shared.population();
    this.watch = watch;
    seats = placement.seats();
    List<Integer> mine = placement.banks(population);
    int[] counts = population.apportion(clientsInAll, 1);
    allReachEveryNode =
        clients.haveFilesForAllNodes(mine.stream().mapToInt(bank -> counts[bank]).sum());
    for (int bank : population.allBanks()) {
      var member = new Principal(Population.name(bank), shared.traffic().role);
      byBank.add(open(clients, member, bank, mine.contains(bank) ? counts[bank] : 0));
    }
    mine.forEach(
        bank -> operators.computeIfAbsent(place(bank), _ -> open(clients, OPERATOR, bank, 1)));
  }

  /** The bank's region, or its node if it keeps to one. */
  private String place(int bank) {
    return seats.isEmpty() ? population.region(bank) : seats.get(bank);
  }

  /** Opens clients at the place of a bank. */
  private List<TidemarkClient> open(Clients clients, Principal who, int bank, int count) {
    if (count == 0) {
      return List.of();
    }
    String region = population.region(bank);
    int threads = Math.clamp(Runtime.getRuntime().availableProcessors() * 5L / 8, 1, 6);
    Transport transport =
        transports.computeIfAbsent(seats.isEmpty() ? "" : place(bank), _ -> new Transport(threads));
    if (!seats.isEmpty()) {
      var pinned = clients.pinned(region, who, seats.get(bank)).transport(transport);
      List<TidemarkClient> opened = Stream.generate(pinned::build).limit(count).toList();
      regionalClients += count;
      regionalConnections += count;
      all.addAll(opened);
      return opened;
    }
    var first = clients.in(region, who).transport(transport);
    var further = allReachEveryNode ? first : clients.within(region, who).transport(transport);
    List<TidemarkClient> opened =
        Stream.concat(Stream.of(first.build()), Stream.generate(further::build).limit(count - 1))
            .toList();
    if (!allReachEveryNode) {
      regionalClients += count - 1;
      regionalConnections += (count - 1) * clients.nodesFor(region).size();
    }
    all.addAll(opened);
    return opened;
  }

  TidemarkClient firstClientOf(int bank) {
    return byBank.get(bank).getFirst();
  }

  int clients() {
    return all.size();
  }

  /** How many connections the banks will hold, if so many nodes are up. */
  int connectionsWanted(int nodes) {
    return (all.size() - regionalClients) * nodes + regionalConnections;
  }

  int connections() {
    return all.stream().mapToInt(TidemarkClient::connections).sum();
  }

  @Override
  public Request prepare(int bank, Order order) {
    List<TidemarkClient> senders =
        order instanceof Order.Netting
            ? requireNonNull(operators.get(place(bank)))
            : byBank.get(bank);
    Call call = application.call(order);
    long begun = callerTime.begin();
    Write write = shared.traffic().requestIds.name(bank, call.toWrite());
    callerTime.end(begun);
    boolean followed =
        ThreadLocalRandom.current().nextDouble(100) < shared.traffic().followedPercent;
    return new Request() {
      // A duplicate leaves by the bank's next client.
      private long turn = turn();

      @Override
      public void send(Consumer<Answer> listener) {
        TidemarkClient client = senders.get(Math.floorMod(turn++, senders.size()));
        long sending = callerTime.begin();
        if (followed && order instanceof Order.Transfer transfer) {
          follow(client, write, transfer.from(), listener);
        } else {
          write(client, write, listener);
        }
        callerTime.end(sending);
      }
    };
  }

  private void write(TidemarkClient client, Write write, Consumer<Answer> listener) {
    client
        .writeAsync(write, Clients.PATIENCE)
        .whenComplete(
            (outcome, failure) -> {
              if (failure == null) {
                listener.accept(committed(outcome));
              } else if (!closed
                  && failure instanceof TidemarkException e
                  && e.code().retryable()) {
                // The client is full or has given up. The bank has not, and its clock runs on.
                listener.accept(new TurnedAway());
                A_LITTLE_LATER.execute(() -> write(client, write, listener));
              } else {
                listener.accept(new Failed(failure.toString()));
              }
            });
  }

  /**
   * Takes the Pending ID first. If that does not end in Committed, the write is sent as any other.
   */
  private void follow(
      TidemarkClient client, Write write, Account payer, Consumer<Answer> listener) {
    client
        .submitAsync(write)
        .thenCompose(
            handle ->
                lookAt(client, handle, payer)
                    .thenCompose(_ -> handle.whenFinal())
                    .thenApply(_ -> handle))
        .whenComplete(
            (handle, failure) -> {
              if (failure == null && handle.status() == TxStatus.COMMITTED) {
                listener.accept(committed(handle.tentativeOutcome()));
              } else if (failure != null && failure.getCause() instanceof VerifyException wrong) {
                listener.accept(new Failed(wrong.toString()));
              } else {
                write(client, write, listener);
              }
            });
  }

  /** Asks for a Pending write's status, or reads its payer back, or does neither. */
  private CompletableFuture<?> lookAt(TidemarkClient client, TxHandle handle, Account payer) {
    return switch ((int) (handle.id().seqno() % 3)) {
      case 0 -> client.statusAsync(handle.id(), false);
      case 1 ->
          client
              .getAsync(
                  application.schema().available(),
                  application.balanceKey(payer),
                  View.CURRENT.after(handle.id()))
              .thenAccept(
                  read ->
                      Verify.verify(
                          read.asOf().seqno() >= handle.id().seqno(),
                          "a read after %s was at %s",
                          handle.id(),
                          read.asOf()));
      default -> CompletableFuture.completedFuture(handle);
    };
  }

  private static Committed committed(Outcome outcome) {
    return new Committed(outcome.id(), outcome.declineReason().orElse(null), outcome.json());
  }

  @Override
  public void read(Account account, boolean committed, Consumer<Reading> reader) {
    List<TidemarkClient> clients = byBank.get(account.bank());
    TidemarkClient client = clients.get(Math.floorMod(turn(), clients.size()));
    new AccountRead(client, shared, account, committed ? View.COMMITTED : View.CURRENT)
        .start(callerTime)
        .whenComplete(
            (read, failure) ->
                reader.accept(failure == null ? read : new Failed(failure.toString())));
  }

  @Override
  public long floorNanos(int bank) {
    return watch.floorNanos(population.region(bank));
  }

  private static long turn() {
    return System.nanoTime() >> CLIENT_TURN_BITS;
  }

  @Override
  public void close() {
    closed = true;
    all.forEach(TidemarkClient::close);
    transports.values().forEach(Transport::close);
  }
}
