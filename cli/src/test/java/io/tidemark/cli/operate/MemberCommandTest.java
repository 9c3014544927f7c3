package io.tidemark.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.handler.ssl.SslContextBuilder;
import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.Inventory;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxStatus;
import io.tidemark.cli.Main;
import io.tidemark.known.KnownIssue;
import io.tidemark.log.NodeId;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.identity.Credential;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.AdminReply;
import io.tidemark.wire.v1.ChangeMemberRequest;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Page;
import io.tidemark.wire.v1.Replica;
import io.tidemark.wire.v1.RevokeRequest;
import io.tidemark.wire.v1.ScanRequest;
import io.tidemark.wire.v1.StatusRequest;
import io.tidemark.wire.v1.TidemarkGrpc;
import io.tidemark.wire.v1.WriteReply;
import io.tidemark.wire.v1.WriteRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the commands that change a cluster tell the operator, given a leader that stumbles. */
class MemberCommandTest {
  private static final String REPLACE = "replace --force a-2 c.invalid";
  private static final String STAND_IN = "failover a --accept-risk --timeout 0 a-2=f.invalid";

  private final Queue<StatusRuntimeException> changeFailures = new ConcurrentLinkedQueue<>();
  private final Queue<StatusRuntimeException> revokeFailures = new ConcurrentLinkedQueue<>();
  private final Queue<StatusRuntimeException> scanFailures = new ConcurrentLinkedQueue<>();
  private final NavigableSet<String> revoked = new ConcurrentSkipListSet<>();
  private final List<String> done = new CopyOnWriteArrayList<>();
  private final StringWriter errors = new StringWriter();
  private volatile NodeStatus status =
      NodeStatus.newBuilder()
          .setNode("a-1")
          .setLeader("a-1")
          .setConfirmed(true)
          .setRole("leader")
          .setWritable(true)
          .build();
  private ClusterFolder folder;
  private Server server;

  @BeforeEach
  void startLeader(@TempDir Path path) throws IOException {
    assertThat(
            Main.commandLine()
                .execute("init", "--dir", path.toString(), "--no-archive", "a=a.invalid,d.invalid"))
        .isZero();
    folder = ClusterFolder.open(path);
    server = serve(issueTo("a-1"), () -> status);
    pointAtTheServer();
  }

  private Credential issueTo(String node) throws IOException {
    return folder
        .authority()
        .issue(new Principal(node, Role.NODE), List.of("127.0.0.1"), Duration.ofDays(1));
  }

  private Server serve(Credential own, Supplier<NodeStatus> ownStatus) throws IOException {
    var tls = GrpcSslContexts.configure(SslContextBuilder.forServer(own.key(), own.certificate()));
    return NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
        .sslContext(tls.build())
        .addService(new Leader(ownStatus))
        .build()
        .start();
  }

  @AfterEach
  void stopLeader() {
    server.shutdownNow();
  }

  @Test
  void aRevocationWaitsOutAStumble() throws IOException {
    String serial = folder.serial("a-2");
    revokeFailures.add(said(Status.UNAVAILABLE, ErrorCode.UNAVAILABLE));
    revokeFailures.add(said(Status.UNKNOWN, ErrorCode.UNKNOWN));

    assertThat(run(REPLACE)).isZero();
    assertThat(done).containsExactly("REPLACE a-2", "revoke " + serial);
  }

  @Test
  void aFailureAfterTheChangeIsNotSaidToHaveHadNoEffect() {
    revokeFailures.add(said(Status.PERMISSION_DENIED, ErrorCode.FORBIDDEN));

    assertThat(run(REPLACE)).isEqualTo(7);
    assertThat(errors.toString()).contains("a-2 is shut out", "Repeat the command");
  }

  @Test
  void aChangeIsNotSaidToHaveHadNoEffectIfTheFolderCannotBeWritten() throws IOException {
    Files.createFile(folder.root().resolve("b-1"));

    assertThat(run("member add b-1 b=b.invalid")).isEqualTo(7);
  }

  @Test
  void aChangeInDoubtIsNotSaidToHaveHadNoEffect() {
    changeFailures.add(Status.DEADLINE_EXCEEDED.asRuntimeException());
    assertThat(run(REPLACE)).isEqualTo(5);

    changeFailures.add(Status.UNAVAILABLE.asRuntimeException());
    changeFailures.add(said(Status.INVALID_ARGUMENT, ErrorCode.BAD_REQUEST));
    assertThat(run(REPLACE)).isEqualTo(5);

    changeFailures.add(said(Status.UNKNOWN, ErrorCode.UNKNOWN));
    changeFailures.add(said(Status.INVALID_ARGUMENT, ErrorCode.BAD_REQUEST));
    assertThat(run(REPLACE)).isEqualTo(5);
  }

  @Test
  void aChangeThatWasRefusedIsSaidToHaveHadNoEffect() {
    changeFailures.add(said(Status.UNAVAILABLE, ErrorCode.UNAVAILABLE));
    changeFailures.add(said(Status.INVALID_ARGUMENT, ErrorCode.BAD_REQUEST));

    assertThat(run(REPLACE)).isEqualTo(1);
    assertThat(done).isEmpty();
  }

  @Test
  void aFailoverWaitsUntilTheLeaderTooSeesThatANodeHasCaughtUp() {
    Status behind = Status.INVALID_ARGUMENT.withDescription("a-1 has not caught up");
    changeFailures.add(said(behind, ErrorCode.BAD_REQUEST));

    assertThat(run("failover a --yes")).isZero();
    assertThat(done).containsExactly("PROMOTE a-1", "PROMOTE a-2");
  }

  @ParameterizedTest
  @ValueSource(strings = {REPLACE, "member remove a-2"})
  void aCertificateThatARecoveryHasKeptIsRevokedAgainWhenItsNodeLeaves(String command)
      throws IOException {
    String serial = folder.serial("a-2");
    assertThat(run("cert revoke --force --serial " + serial)).isZero();
    done.clear();

    assertThat(run(command)).isZero();
    assertThat(done).containsOnlyOnce("revoke " + serial);
  }

  @Test
  void aCertificateThatTheClusterHasRevokedIsNotRevokedAgain() throws IOException {
    assertThat(run("cert revoke --force --serial " + folder.serial("a-2"))).isZero();
    revoked.add(folder.serial("a-2"));
    done.clear();

    assertThat(run("member remove a-2")).isZero();
    assertThat(done).containsExactly("REMOVE a-2");
  }

  @Test
  void aMemberWhoseAdditionWasInterruptedIsRemovedAndRevoked() throws IOException {
    folder.certify(new NodeId("b-1", 1), "b.invalid");

    assertThat(run("member remove b-1")).isZero();
    assertThat(done).containsExactly("REMOVE b-1", "revoke " + folder.serial("b-1"));
  }

  @Test
  void aRemovedMemberLeavesTheNodesFilesThoughTheInventoryNeverListedIt() throws IOException {
    String inventory = Files.readString(folder.clusterFile());
    assertThat(run("member add b-1 b=b.invalid")).isZero();
    Files.writeString(folder.clusterFile(), inventory);

    assertThat(run("member remove b-1")).isZero();
    assertThat(folder.configFile("a-1")).content().doesNotContain("b.invalid");
    assertThat(folder.configFile("a-2")).content().doesNotContain("b.invalid");
  }

  @Test
  void aNameThatAnotherCopyOfTheFolderHasGivenAwayIsNotAddedElsewhere() {
    status = status.toBuilder().addReplicas(voter("b-1").setUrl("https://b.invalid:7400")).build();

    assertThat(run("member add b-1 b=other.invalid")).isEqualTo(2);
    assertThat(errors.toString()).contains("at another address, https://b.invalid:7400");
    assertThat(done).isEmpty();
    assertThat(run("member add b-1 b=b.invalid:7400")).isZero();
  }

  @Test
  void aRemovalRevokesTheCertificateInUseThoughAnotherCopyOfTheFolderIssuedIt() throws IOException {
    Credential inUse = issueTo("b-1");
    Server member =
        serve(inUse, () -> status.toBuilder().setNode("b-1").setRole("follower").build());
    String url = "https://127.0.0.1:" + member.getPort();
    status = status.toBuilder().addReplicas(voter("b-1").setUrl(url)).build();

    try {
      assertThat(run("member remove b-1")).isZero();
    } finally {
      member.shutdownNow();
    }
    assertThat(done).containsExactly("REMOVE b-1", "revoke " + inUse.identity().serial());
  }

  @Test
  @KnownIssue(value = "The cluster records no member's serial number", failsWith = "the orders")
  void aRemovalRevokesAnotherCopysCertificateThoughItsNodeIsDown() throws IOException {
    String serial = issueTo("b-1").identity().serial();
    status = status.toBuilder().addReplicas(voter("b-1").setUrl("https://b.invalid:7400")).build();

    assertThat(run("member remove b-1")).isZero();
    assertThat(done).as("the orders").contains("revoke " + serial);
  }

  @Test
  @KnownIssue(value = "A stand-in has the lost machine's generation", failsWith = "the orders")
  void aFolderFromBeforeAForcedFailoverAddsNoMember() {
    Replica.Builder standIn = voter("a-2").setUrl("https://f.invalid:7400");
    status = status.toBuilder().addReplicas(standIn).build();

    var _ = run("member add b-1 b=b.invalid");

    assertThat(done).as("the orders").isEmpty();
    assertThat(errors.toString()).contains("is out of date");
  }

  @Test
  @KnownIssue(value = "A node's name is replaced inside other words", failsWith = "the data folder")
  void aNewMembersPathChangesOnlyWhereItNamesTheNode() throws IOException {
    for (String node : List.of("a-1", "a-2")) {
      Path file = folder.configFile(node);
      String data = "data = \"/srv/data-1/" + node + "\"";
      Files.writeString(file, Files.readString(file).replaceFirst("data = .*", data));
    }

    assertThat(run("member add b-1 b=b.invalid")).isZero();
    assertThat(ConfigFile.readAsWritten(folder.configFile("b-1")).data())
        .as("the data folder")
        .hasToString("/srv/data-1/b-1");
  }

  @Test
  void theRegisterGoesByWhatTheClusterHasRevoked() throws IOException {
    assertThat(run("cert revoke --force --serial " + folder.serial("a-2"))).isZero();
    revoked.add(folder.serial("a-1"));

    assertThat(printedBy("cert list"))
        .containsPattern("a-1 .*revoked")
        .containsPattern("a-2 .*kept");
  }

  @Test
  void aFailoverRemovesAVoterThatIsStillJoining() throws IOException {
    assertThat(run("member add b-1 b=b.invalid")).isZero();
    pointAtTheServer();
    assertThat(run(REPLACE)).isZero();
    pointAtTheServer();
    Replica.Builder joining = voter("a-2").setNonVoter(true).setGeneration(1);
    status = status.toBuilder().addReplicas(voter("a-1")).addReplicas(joining).build();

    assertThat(run("failover b")).isEqualTo(2);
    assertThat(errors.toString()).contains("remove [a-1, a-2] for good");
  }

  @Test
  void noStandInIsPreparedWhileARunningNodeFollowsALeaderThatOnlyTheCommandCannotReach()
      throws IOException {
    status = standby(voter("a-2")).setHasLease(true).build();
    String before = Files.readString(folder.clusterFile());

    assertThat(run(STAND_IN)).isEqualTo(1);
    assertThat(errors.toString()).contains("still hear a leader");
    assertThat(folder.clusterFile()).hasContent(before);
  }

  @ParameterizedTest
  @CsvSource({"a-1, true", "a-2, true", "a-2, false"})
  void aRepeatedFailoverRefusesOnceTheLostVotersAreBack(String leader, boolean hasLease)
      throws IOException {
    status = standby(voter("a-2")).build();
    assertThat(printedBy(STAND_IN)).containsPattern("copy .*a-2/ to");
    String filed = Inventory.read(folder.root()).node("a-1").url().toString();
    Files.writeString(
        folder.clusterFile(),
        Files.readString(folder.clusterFile())
            .replace(filed, "https://127.0.0.1:" + server.getPort()));
    status = status.toBuilder().setHasLease(hasLease).setLeader(leader).build();

    assertThat(printedBy(STAND_IN)).isEmpty();
    assertThat(errors.toString()).contains("hear a leader again");
  }

  @Test
  void theStandInsMustMakeAMajorityOfTheBestLogAndMayTakeANameThatOnlyItHas() throws IOException {
    status = standby(voter("a-2"), voter("a-3")).build();

    assertThat(run(STAND_IN)).isEqualTo(1);
    assertThat(errors.toString()).contains("the best log's voters, [a-2, a-3]; nothing was done");

    assertThat(printedBy(STAND_IN + " a-3=g.invalid")).containsPattern("copy .*a-3/ to");
    assertThat(folder.configFile("a-3")).content().contains("f.invalid", "g.invalid");
  }

  @Test
  void aFailoverNamesTheStandbyThatItWaitsForAndSaysThatItHasChangedTheFolder() throws IOException {
    assertThat(run("member add a-3 a=e.invalid")).isZero();
    pointAtTheServer();
    status = standby(voter("a-2")).build();

    assertThat(printedBy(STAND_IN)).contains("start a-3", "a-3=HOST");
    assertThat(errors.toString()).contains("the folder lists the stand-ins, but the rest failed");
  }

  @Test
  void aLeaderThatDoesNotKnowTheOrderHasRefusedIt() {
    changeFailures.add(Status.UNIMPLEMENTED.asRuntimeException());

    assertThat(run("member add b-1 b=b.invalid")).isEqualTo(1);
    assertThat(errors.toString()).contains("finish the upgrade");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cert revoke --force --serial %s", REPLACE, "member remove a-2"})
  void aRepeatedRevocationClearsNoFileThatWasCheckedSinceTheFirst(String command)
      throws IOException {
    Path record = noteChecksOfBothNodes();
    revoked.addAll(List.of("0a", folder.serial("a-2")));

    assertThat(run(command.formatted(folder.serial("a-2")))).isZero();
    assertThat(Files.readAllLines(record)).contains("seen by-a-1").doesNotContain("seen by-a-2");
  }

  @Test
  void aFirstRevocationClearsThem() throws IOException {
    Path record = noteChecksOfBothNodes();
    scanFailures.add(said(Status.UNAVAILABLE, ErrorCode.UNAVAILABLE));

    assertThat(run(REPLACE)).isZero();
    assertThat(Files.readAllLines(record)).contains("seen by-a-2");
  }

  @Test
  void aRevocationThatCannotLearnOfEarlierOnesIsMadeAndClearsNoChecks() throws IOException {
    Path record = noteChecksOfBothNodes();
    String serial = folder.serial("a-2");
    scanFailures.add(said(Status.PERMISSION_DENIED, ErrorCode.FORBIDDEN));

    assertThat(run(REPLACE)).isZero();
    assertThat(done).contains("revoke " + serial);
    assertThat(Files.readAllLines(record)).noneMatch(line -> line.startsWith("seen"));
  }

  private Path noteChecksOfBothNodes() throws IOException {
    return Files.writeString(
        folder.root().resolve("certs/signatures"),
        "checked %s name/a-1 by-a-1\nchecked %s name/a-2 by-a-2"
            .formatted(folder.serial("a-1"), folder.serial("a-2")));
  }

  private static Replica.Builder voter(String name) {
    return Replica.newBuilder().setName(name);
  }

  /** The status of a-1 as a non-voter, whose log has these voters. */
  private NodeStatus.Builder standby(Replica.Builder... voters) {
    NodeStatus.Builder standby = status.toBuilder().setRole("follower").setLeader("");
    standby.getDurableBuilder().setTerm(1).setSeqno(9);
    Stream.of(voters).forEach(standby::addReplicas);
    return standby;
  }

  private void pointAtTheServer() throws IOException {
    String inventory = Files.readString(folder.clusterFile());
    for (Inventory.Node node : Inventory.read(folder.root()).nodes()) {
      inventory = inventory.replace(node.url().toString(), "https://127.0.0.1:" + server.getPort());
    }
    Files.writeString(folder.clusterFile(), inventory);
  }

  private String printedBy(String command) {
    PrintStream usual = System.out;
    var printed = new ByteArrayOutputStream();
    System.setOut(new PrintStream(printed, true, UTF_8));
    try {
      var _ = run(command);
    } finally {
      System.setOut(usual);
    }
    return printed.toString(UTF_8);
  }

  private int run(String command) {
    String[] words = (command + " --dir=.").split(" ", -1);
    words[words.length - 1] = "--dir=" + folder.root();
    return Main.commandLine().setErr(new PrintWriter(errors)).execute(words);
  }

  /** A node's own answer, as against a failure of the connection. */
  private static StatusRuntimeException said(Status status, ErrorCode code) {
    var trailers = new Metadata();
    trailers.put(Wire.FAILURE_TRAILER, Wire.failure(new TidemarkException(code, "not now")));
    return status.asRuntimeException(trailers);
  }

  private final class Leader extends TidemarkGrpc.TidemarkImplBase {
    private final Supplier<NodeStatus> ownStatus;

    Leader(Supplier<NodeStatus> ownStatus) {
      this.ownStatus = ownStatus;
    }

    @Override
    public void getStatus(StatusRequest request, StreamObserver<NodeStatus> replies) {
      replies.onNext(ownStatus.get());
      replies.onCompleted();
    }

    @Override
    public void changeMember(ChangeMemberRequest request, StreamObserver<AdminReply> replies) {
      answer(request.getKind() + " " + request.getName(), changeFailures, replies);
    }

    @Override
    public void revoke(RevokeRequest request, StreamObserver<AdminReply> replies) {
      answer("revoke " + request.getSerial(), revokeFailures, replies);
    }

    /** Gives one revocation to a page. */
    @Override
    public void scan(ScanRequest request, StreamObserver<Page> replies) {
      StatusRuntimeException failure = scanFailures.poll();
      if (failure != null) {
        replies.onError(failure);
        return;
      }
      var page = Page.newBuilder();
      String key = revoked.ceiling(request.getRange().getFrom().toStringUtf8());
      if (key != null) {
        page.addRowsBuilder().setKey(ByteString.copyFromUtf8(key));
        page.setNext(ByteString.copyFromUtf8(key + "\0"));
      }
      replies.onNext(page.build());
      replies.onCompleted();
    }

    @Override
    public void write(WriteRequest request, StreamObserver<WriteReply> replies) {
      replies.onNext(WriteReply.newBuilder().setStatus(Wire.status(TxStatus.COMMITTED)).build());
      replies.onCompleted();
    }

    private void answer(
        String order, Queue<StatusRuntimeException> failures, StreamObserver<AdminReply> replies) {
      StatusRuntimeException failure = failures.poll();
      if (failure != null) {
        replies.onError(failure);
        return;
      }
      done.add(order);
      replies.onNext(AdminReply.newBuilder().setGeneration(1).build());
      replies.onCompleted();
    }
  }
}
