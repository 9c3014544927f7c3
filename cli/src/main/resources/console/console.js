// Asks the console's server twice a second, and shows what it says.

import { byId, fillTable, html, shown } from "./dom.js";
import { drawMap } from "./map.js";
import { drawPlots } from "./plots.js";

const PERIOD_MS = 500;

async function ask(path) {
  const headers = { Authorization: `Bearer ${location.hash.slice(1)}` };
  const response = await fetch(path, { headers }).catch(() => {
    throw new Error("The console has stopped.");
  });
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return response;
}

function say(verdict, isGood) {
  byId("verdict").textContent = verdict;
  byId("verdict").className = isGood ? "" : "bad";
}

function verdictOn(cluster, replicas) {
  const limit = cluster.limited_by ? ` Limited by: ${cluster.limited_by}.` : "";
  if (cluster.writable) {
    const survives = shown(cluster.failures_survivable);
    return `Writes are possible. Committed ${cluster.committed}. Failures that it survives: ${survives}.${limit}`;
  }
  const voters = replicas.filter(({ node }) => node.voter);
  const answering = voters.filter(({ node }) => node.role).length;
  const majority = 2 * answering > voters.length ? "" : " There is no majority in reach.";
  return `Writes are NOT POSSIBLE.${majority} ${answering} of ${voters.length} voters answer.${limit}`;
}

function showHeading({ cluster, replicas }) {
  byId("causes").replaceChildren(
    ...[...(cluster?.causes.map((cause) => cause.text) ?? []), ...(cluster?.warnings ?? [])].map(
      (text) => html("li", text),
    ),
  );
  if (!cluster) {
    say("No node answers.", false);
    return;
  }
  byId("cluster").textContent = cluster.cluster + (cluster.rehearsal ? ", a rehearsal" : "");
  say(verdictOn(cluster, replicas), cluster.writable && !cluster.time?.refusal);
}

function showTables({ banks, rollbacks, hot_keys, feeds, replicas }) {
  fillTable("banks", banks, {
    Bank: (bank) => bank.name,
    "Committed/s": (bank) => bank.committed,
    "p99 ms": (bank) => bank.wait_p99_ms,
    "Declined/s": (bank) => bank.declines,
    "Refused/s": (bank) => bank.refusals,
  });
  fillTable("rollbacks", rollbacks, {
    Node: (rollback) => rollback.node,
    When: ({ at_ms }) => (at_ms ? new Date(at_ms).toLocaleTimeString("en-GB") : "earlier"),
    "Versions undone": (rollback) => rollback.versions,
    "In ms": (rollback) => rollback.millis,
  });
  fillTable("hot-keys", hot_keys, {
    Key: (hot) => hot.key ?? "(not yours to read)",
    Table: (hot) => hot.table,
    "Races lost": (hot) => hot.losses,
  });
  fillTable("feeds", feeds, {
    Reader: (feed) => feed.bank,
    Streams: (feed) => feed.streams,
    Behind: (feed) => `${feed.at_least ? "at least " : ""}${shown(feed.behind_s)} s`,
  });
  const pinning = replicas.filter((replica) => replica.oldest_pin);
  fillTable("pins", pinning, {
    Node: (replica) => replica.node.name,
    Pins: (replica) => replica.pins,
    Oldest: (replica) => replica.oldest_pin,
  });
}

async function refresh() {
  const main = document.querySelector("main");
  try {
    const glance = await (await ask("glance")).json();
    showHeading(glance);
    drawMap(glance);
    drawPlots(glance.history);
    showTables(glance);
    main.className = "";
  } catch (error) {
    say(error.message, false);
    main.className = "stale";
  }
  setTimeout(refresh, PERIOD_MS);
}

byId("explain").addEventListener("submit", async (event) => {
  event.preventDefault();
  const fields = [...new FormData(event.target)].map(([name, value]) => [name, value.trim()]);
  byId("story").textContent = "Asking…";
  byId("story").textContent = await ask(`explain?${new URLSearchParams(fields)}`).then(
    (response) => response.text(),
    (error) => error.message,
  );
});

refresh();
