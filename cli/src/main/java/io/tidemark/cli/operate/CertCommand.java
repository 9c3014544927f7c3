package io.tidemark.cli.operate;

import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.Inventory.KeyFiles;
import io.tidemark.admin.Nodes;
import io.tidemark.admin.NotArchivedException;
import io.tidemark.admin.UnreportedActs;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.cli.operate.Register.Entry;
import io.tidemark.cli.operate.Register.State;
import io.tidemark.cli.user.FolderOption;
import io.tidemark.cli.user.Text;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.server.archive.ArchiveKey;
import io.tidemark.server.config.Address;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.identity.Credential;
import io.tidemark.server.identity.Identity;
import io.tidemark.server.identity.Pem;
import io.tidemark.server.identity.SigningRequest;
import io.tidemark.server.provenance.SignatureRecord;
import io.tidemark.wire.v1.RevokeRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Issues, rotates and revokes certificates. None of it needs a restart. */
@Command(name = "cert", description = "Issue, rotate, revoke and list certificates.")
public final class CertCommand {
  @Mixin FolderOption folder = new FolderOption();

  /** The choices about a new certificate. */
  static final class Terms {
    @Option(
        names = "--days",
        paramLabel = "N",
        description =
            "How long it is valid. Default: 365, and for a node a little more, so that no two"
                + " nodes' certificates expire together.")
    @Nullable Integer days;

    @Option(
        names = "--csr",
        paramLabel = "FILE",
        description = "Certify the key in this PEM request, which its holder keeps. Not for nodes.")
    @Nullable Path request;

    Duration validityOr(Duration usual) {
      if (days != null && days < 1) {
        throw new IllegalArgumentException("--days must be at least 1");
      }
      return days == null ? usual : Duration.ofDays(days);
    }
  }

  /** What to revoke. */
  static final class Target {
    @Option(names = "--serial", description = "One certificate, by its serial number.")
    String serial = "";

    @Option(names = "--name", description = "Every certificate of this identity, for good.")
    String name = "";

    boolean means(Entry entry) {
      return entry.name().equals(name)
          || (!serial.isEmpty() && entry.identity().serial().equals(Identity.parseSerial(serial)));
    }
  }

  @Command(description = "Issue a certificate and key for a new client.")
  void issue(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--role",
              paramLabel = "ROLE",
              defaultValue = "member",
              description = "member (default), operator, auditor or admin.")
          Role role,
      @Mixin Terms terms,
      @Mixin AdminOption admin)
      throws IOException {
    Inventory cluster = folder.cluster();
    var principal = new Principal(name, role);
    KeyFiles files = cluster.keyFiles(name);
    if (role == Role.NODE || cluster.names().contains(name)) {
      throw new IllegalArgumentException(
          "nodes get their certificates from init, replace and cert rotate");
    }
    requireOwnKeyFile(files, false);
    for (String file : List.of(files.cert(), files.key())) {
      if (Files.exists(Path.of(file))) {
        throw new IllegalArgumentException(file + " exists; 'cert rotate' renews a certificate");
      }
    }
    certifyClient(principal, terms, files);
    report("cert_issue", files, admin);
  }

  @Command(
      description = "Give a client or a node a new certificate and key. The old pair stays valid.")
  void rotate(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin Terms terms,
      @Mixin ServiceNames serviceNames,
      @Mixin AdminOption admin)
      throws IOException {
    Inventory cluster = folder.cluster();
    boolean node = cluster.names().contains(name);
    ClusterFolder own = ClusterFolder.open(folder.path());
    KeyFiles files =
        node
            ? new KeyFiles(own.tls(name).cert().toString(), own.tls(name).key().toString())
            : cluster.keyFiles(name);
    Identity old = Identity.read(Path.of(files.cert()));
    requireOwnKeyFile(files, true);
    if (terms.request != null && (node || files.equals(cluster.admin()))) {
      throw new IllegalArgumentException("this folder needs the key of " + name + ", so no --csr");
    }
    if (!node && terms.request == null && !Files.exists(Path.of(files.key()))) {
      throw new IllegalArgumentException(
          files.key() + " does not exist; if its holder keeps the key, give --csr");
    }
    if (!node && !serviceNames.given().isEmpty()) {
      throw new IllegalArgumentException("only a node's certificate takes a --service-name");
    }
    if (node) {
      own.requireUnrevoked(name);
      requireCurrentFolder(admin);
      own.addServiceNames(serviceNames.given());
      List<String> hosts =
          new ArrayList<>(
              Credential.hostsOf(Pem.readCertificates(Path.of(files.cert())).getFirst()));
      hosts.add(Address.of(cluster.node(name).url()).host());
      hosts.addAll(own.serviceNames());
      Duration validity = terms.validityOr(own.validityFor(name));
      write(own.authority().issue(old.principal(), old.generation(), hosts, validity), files);
    } else {
      certifyClient(old.principal(), terms, files);
    }
    System.out.printf(
        "%nOnce its holder uses the new files, retire the old pair:%n"
            + "  tidemark cert revoke --dir %s --serial %s%n",
        folder.path(), old.serial());
    report("cert_rotate", files, admin);
  }

  @Command(description = "Shut a certificate or an identity out of the running cluster.")
  void revoke(
      @ArgGroup(multiplicity = "1") Target target,
      @Option(
              names = "--force",
              description =
                  "Also if this folder did not issue it, or a running node still uses it.")
          boolean force,
      @Mixin AdminOption admin)
      throws IOException {
    Inventory cluster = folder.cluster();
    Register register = register();
    List<Entry> meant = register.entries().stream().filter(target::means).toList();
    if (meant.isEmpty() && !force) {
      throw new IllegalArgumentException(
          "this folder did not issue %s, so nothing was revoked; see 'tidemark cert list', or add --force"
              .formatted(target.serial + target.name));
    }
    try (var nodes = admin.connect(cluster)) {
      if (!force && target.name.isEmpty()) {
        requireUnused(meant.getFirst(), nodes);
      }
      register.catchUp(nodes);
      System.out.println(
          nodes.revoke(
              RevokeRequest.newBuilder()
                  .setSerial(target.serial.isEmpty() ? "" : Identity.parseSerial(target.serial))
                  .setName(target.name)
                  .build()));
      noteRevoked(target, register, meant);
    } catch (NotArchivedException e) {
      noteRevoked(target, register, meant);
      throw new Unfinished("it is revoked", e);
    }
  }

  @Command(
      name = "confirm-revocations",
      description = {
        "Let all clients in again, after a recovery that may have lost commits.",
        "First compare 'tidemark scan sys.revoked' with your records, and revoke what is missing."
      })
  void confirmRevocations(@Mixin AdminOption admin) throws IOException {
    try (var nodes = admin.connect(folder.cluster())) {
      System.out.println(nodes.confirmRevocations());
    }
  }

  private void noteRevoked(Target target, Register register, List<Entry> meant) throws Unfinished {
    Unfinished.after(
        "it is revoked",
        () -> {
          if (target.name.isEmpty()) { // With --force, the register may not know it.
            SignatureRecord.beside(Path.of(folder.cluster().ca()))
                .noteRevoked(List.of(Identity.parseSerial(target.serial)));
          }
          ClusterFolder.open(folder.path())
              .noteRevoked(
                  target.name.isEmpty()
                      ? Identity.parseSerial(target.serial)
                      : Revocations.NAME_PREFIX + target.name);
          for (Entry entry : meant) {
            register.note(entry.file(), State.REVOKED);
          }
        });
  }

  @Command(
      description = "List the certificates that this folder issued, the first to expire first.")
  void list(@Mixin AdminOption admin) throws IOException {
    Register register = register();
    try (var nodes = admin.connect(folder.cluster())) {
      if (nodes.leader(nodes.names()).isEmpty()) {
        throw new IOException("no leader answers");
      }
      register.catchUp(nodes);
    } catch (IOException | IllegalStateException e) {
      System.err.println(
          "tidemark: warning: the states are those that this folder knows: " + e.getMessage());
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("NAME", "ROLE", "SERIAL", "EXPIRES", "STATE"));
    for (Entry entry : register.entries()) {
      Identity identity = entry.identity();
      rows.add(
          List.of(
              entry.name(),
              role(identity),
              identity.serial(),
              identity.expiry().toString(),
              register.describe(entry)));
    }
    System.out.println(Text.table(rows));
  }

  /** An old copy of the folder would certify a former machine, or list former members. */
  private void requireCurrentFolder(AdminOption admin) throws IOException {
    try (var nodes = admin.connect(folder.cluster())) {
      new MemberFiles(folder.cluster(), folder.path()).requireCurrentIfAnyAnswers(nodes);
    }
  }

  /** Nothing can read the archive once its key has been written over. */
  private static void requireOwnKeyFile(KeyFiles files, boolean isRotation) throws IOException {
    Path key = Path.of(files.key());
    if (key.endsWith(ArchiveKey.FILE_NAME)
        && !(isRotation && (Files.notExists(key) || ArchiveKey.isAClients(key)))) {
      throw new IllegalArgumentException(
          key + " is the place of the archive's key; give the client another name");
    }
  }

  private void report(String act, KeyFiles files, AdminOption admin) {
    try {
      Inventory cluster = folder.cluster();
      Identity issued = Identity.read(Path.of(files.cert()));
      var details =
          Map.of(
              "name",
              issued.principal().name(),
              "role",
              role(issued),
              "serial",
              issued.serial(),
              "expires",
              issued.expiry().toString());
      new UnreportedActs(folder.path()).report(act, details, cluster, admin.keyFiles(cluster));
    } catch (IOException e) {
      System.err.println("tidemark: warning: " + e.getMessage());
    }
  }

  private Register register() throws IOException {
    return new Register(folder.cluster(), ClusterFolder.open(folder.path()));
  }

  /** A rotation whose files never reached the node would otherwise end by shutting it out. */
  private static void requireUnused(Entry entry, Nodes nodes) {
    if (nodes.names().contains(entry.name())
        && nodes.presented(entry.name()).equals(Optional.of(entry.identity()))) {
      throw new IllegalStateException(
          ("%s still uses this certificate, so nothing was revoked. Give it the files from 'tidemark"
                  + " cert rotate' and read its log, or add --force to shut it out")
              .formatted(entry.name()));
    }
  }

  private static String role(Identity identity) {
    return identity.principal().role().name().toLowerCase(Locale.ROOT);
  }

  private void certifyClient(Principal principal, Terms terms, KeyFiles files) throws IOException {
    ClusterFolder.open(folder.path()).requireUnrevoked(principal.name());
    CertificateAuthority authority = folder.cluster().authority();
    Duration validity = terms.validityOr(CertificateAuthority.DEFAULT_VALIDITY);
    if (terms.request == null) {
      write(authority.issue(principal, List.of(), validity), files);
      return;
    }
    X509Certificate certificate =
        authority.certify(principal, List.of(), validity, SigningRequest.readKey(terms.request));
    noteReplaced(files);
    Pem.writeCertificate(Path.of(files.cert()), certificate);
    Files.deleteIfExists(Path.of(files.key())); // It belongs to the certificate just replaced.
    describe(files.cert(), "kept by its holder");
  }

  private void write(Credential credential, KeyFiles files) throws IOException {
    noteReplaced(files);
    credential.write(Path.of(files.cert()), Path.of(files.key()));
    describe(files.cert(), files.key());
  }

  private void noteReplaced(KeyFiles files) throws IOException {
    if (Files.exists(Path.of(files.cert()))) {
      register().note(Path.of(files.cert()), State.REPLACED);
    }
  }

  private static void describe(String cert, String key) throws IOException {
    Identity identity = Identity.read(Path.of(cert));
    System.out.printf(
        "identity  %s (%s)%nserial    %s%nexpires   %s%ncert      %s%nkey       %s%n",
        identity.principal().name(),
        role(identity),
        identity.serial(),
        identity.expiry(),
        cert,
        key);
  }
}
