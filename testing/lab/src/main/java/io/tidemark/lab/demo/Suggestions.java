package io.tidemark.lab.demo;

import io.tidemark.admin.ClusterFolder;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.LocalCluster;
import java.net.URI;
import java.nio.file.Path;

/** What the demo tells a newcomer to try, with this cluster's names and paths filled in. */
final class Suggestions {
  private static final String TEXT =
      """

      Cluster {cluster} is up, in {folder}. Ctrl-C stops it.
      Watch it at {console}
      In another terminal, try:

        {tidemark} status{dir}

        # A write goes from Pending to Committed.
        {tidemark} put{dir} notes greeting hello --wait pending
        {tidemark} tx{dir} TXID
        {tidemark} get{dir} notes greeting --view committed
      {ledger}
        # Watch a write turn Invalid: the leader loses its majority just as the write arrives.
        {tidemark} fault{dir} strand

        # Break things yourself.
        {tidemark} fault{dir} kill {leader}        # then: start {leader}
        {tidemark} fault{dir} partition {leader}   # then: heal

        curl --cacert {ca} --cert {cert} --key {key} {url}/v1/status
      """;

  private static final String LEDGER =
      """

        # Pay as a bank, and prove that the books balance.
        {tidemark} call{dir} --as bank-001 ledger.transfer \\
          '{"from":"bank-001/000000001","to":"bank-002/000000001","amount":250,"currency":"EUR"}'
        {tidemark} ledger audit{dir}
      """;

  private Suggestions() {}

  static String text(LocalCluster cluster, URI console, boolean withAccounts) {
    ClusterFile file = cluster.file();
    String folder = shorten(cluster.folder().root().toString());
    return TEXT.replace("{ledger}", withAccounts ? LEDGER : "")
        .replace("{tidemark}", System.getProperty("tidemark.command", "tidemark"))
        .replace("{console}", console.toString())
        .replace("{cluster}", file.cluster())
        .replace("{folder}", folder)
        .replace("{dir}", folder.equals(ClusterFolder.DEMO) ? "" : " --dir " + folder)
        .replace("{leader}", cluster.nodes().leader(file.names()).orElse(file.names().getFirst()))
        .replace("{ca}", shorten(file.ca()))
        .replace("{cert}", shorten(file.admin().cert()))
        .replace("{key}", shorten(file.admin().key()))
        .replace("{url}", file.nodes().getFirst().url().toString());
  }

  private static String shorten(String path) {
    String here = Path.of("").toAbsolutePath() + "/";
    return path.startsWith(here) ? path.substring(here.length()) : path;
  }
}
