// Pays exactly once through `tidemark gateway`, follows the account's events, and reconciles.
//
// It reads one call a line from standard input, each with the bank's own unique request ID:
//
//     {"request_id": "2030-01-31/1", "procedure": "ledger.transfer", "arguments": {"from": ...}}
//
// After a crash, run it again on the same input. It needs only Node.js 18.3 or later.
// @ts-check

import {
  closeSync,
  existsSync,
  fsyncSync,
  openSync,
  readFileSync,
  renameSync,
  writeSync,
} from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

/** @typedef {Record<string, any>} Json */
/** @typedef {{line: string, fields: Json}} Call The line is sent as it came, so nothing is rounded. */
/** @typedef {{account: string, balance: string, cursor: string}} Books */

const PATIENCE_MS = 120_000;
const LISTS_IN_FLIGHT = 16;

/** Books may have their balance as a number, which JSON.parse would round. */
const BARE_BALANCE = /("balance": *)(-?\d+)/;

class Gateway {
  /** @param {string} port @param {string} token */
  constructor(port, token) {
    this.url = `http://127.0.0.1:${port}/v1/`;
    this.headers = { Authorization: `Bearer ${token}` };
  }

  /**
   * Sends the same text until the answer is final, also while the gateway restarts.
   * @param {string} path @param {string} [body] @returns {Promise<Json>}
   */
  async ask(path, body) {
    const request = { method: body ? "POST" : "GET", headers: this.headers, body };
    for (const pause = patience(); ; await pause()) {
      const reply = await fetch(this.url + path, {
        ...request,
        signal: AbortSignal.timeout(60_000),
      })
        .then((response) => response.json())
        .catch(() => ({ error: "UNKNOWN", retryable: true }));
      if (!reply.error) return reply;
      if (!reply.retryable) throw new Error(`${reply.error}: ${reply.message}`);
    }
  }

  /**
   * Gives each call with its final result, and resends those that have none yet.
   * @param {Call[]} calls @returns {Promise<[Call, Json][]>}
   */
  async pay(calls) {
    /** @type {[Call, Json][]} */
    const final = [];
    for (const pause = patience(); ; await pause()) {
      const { results } = await this.ask("calls", `{"calls": [${calls.map((call) => call.line)}]}`);
      final.push(
        ...calls.map((call, i) => [call, results[i]]).filter(([, result]) => !result.retryable),
      );
      calls = calls.filter((_, i) => results[i].retryable);
      if (calls.length === 0) break;
    }
    process.stdout.write(final.map(describe).join(""));
    return final;
  }

  /**
   * The account's balance, and the cursor of the events that follow it.
   * @param {string} account @returns {Promise<Books>}
   */
  async balance(account) {
    const path = "query/ledger.account?view=linearizable&numbers=strings";
    const reply = await this.ask(path, JSON.stringify({ account }));
    if (reply.declined) throw new Error(`${account}: ${reply.result.declined}`);
    return { account, balance: reply.result.balance, cursor: reply.as_of };
  }
}

function patience() {
  const deadline = performance.now() + PATIENCE_MS;
  return () => {
    if (performance.now() > deadline)
      throw new Error("no final answer, so run this again on the same input");
    return sleep(100);
  };
}

/** @param {[Call, Json]} answered */
function describe([call, result]) {
  const name = JSON.stringify(call.fields.request_id);
  // A refusal speaks only for its own attempt.
  if (result.error)
    return `${name} ${result.error}, unless an earlier attempt paid: ${result.message}\n`;
  // HTTP 200 and Committed are not enough: a decline has moved no money.
  return `${name} ${result.txid} ${result.declined ? result.result.declined : "paid"}\n`;
}

/**
 * Each has whatever lines have come, so that none waits for a list to fill.
 * @param {AsyncIterable<Uint8Array>} source
 */
async function* listsOfCalls(source) {
  const utf8 = new TextDecoder("utf-8", { fatal: true });
  let rest = "";
  for await (const bytes of source) {
    const lines = (rest + utf8.decode(bytes, { stream: true })).split("\n");
    rest = lines.pop() ?? "";
    yield lines.filter((line) => line.trim()).map(parse);
  }
  if (rest.trim()) yield [parse(rest + utf8.decode())];
}

/** @param {string} line @returns {Call} */
function parse(line) {
  let fields;
  try {
    fields = JSON.parse(line);
  } catch {
    fields = null;
  }
  if (typeof fields?.request_id !== "string") {
    throw new Error(
      `this line is no call with a request_id, and was not sent: ${JSON.stringify(line)}`,
    );
  }
  return { line, fields };
}

/** @param {Gateway} gateway @param {AsyncIterable<Uint8Array>} source */
async function* payAll(gateway, source) {
  const inFlight = [];
  for await (const calls of listsOfCalls(source)) {
    inFlight.push(gateway.pay(calls));
    if (inFlight.length >= LISTS_IN_FLIGHT) yield (await inFlight.shift()) ?? [];
  }
  yield* inFlight;
}

/**
 * Orders IDs and cursors. A bare ID stands after all of its transaction's events.
 * @param {string} one @param {string} other
 */
function isAfter(one, other) {
  const [a, b] = [one, other].map((cursor) => [...cursor.split(".").map(Number), Infinity]);
  const differs = a.findIndex((part, i) => part !== b[i]);
  return differs >= 0 && a[differs] > b[differs];
}

/**
 * What an event adds to the account's balance.
 * @param {Json} event @param {string} account
 */
function movement(event, account) {
  if (event.type === "payment") {
    return BigInt(event.amount) * (BigInt(event.to === account) - BigInt(event.from === account));
  }
  /** @type {Json[]} */
  const legs = event.type === "funding" ? [event] : (event.legs ?? []);
  return legs
    .filter((leg) => leg.account === account)
    .reduce((sum, leg) => sum + BigInt(leg.amount), 0n);
}

/**
 * The cursor and the balance change in one step, so a crash books no event twice.
 * @param {Books} books @param {string} file
 */
function store(books, file) {
  const draft = openSync(`${file}.new`, "w");
  writeSync(draft, JSON.stringify(books));
  fsyncSync(draft);
  closeSync(draft);
  renameSync(`${file}.new`, file);
}

/**
 * Books and gives the pages of events from the stored cursor on, up to and with a transaction.
 * @param {Gateway} gateway @param {Books} books @param {string} file @param {string} until
 */
async function* follow(gateway, books, file, until) {
  while (isAfter(until, books.cursor)) {
    const page = await gateway.ask(`ledger/events/page?numbers=strings&after=${books.cursor}`);
    /** @type {Json[]} */
    const events = page.events.filter((/** @type {Json} */ event) => !isAfter(event.txid, until));
    const moved = events.reduce((sum, event) => sum + movement(event, books.account), 0n);
    books.balance = String(BigInt(books.balance) + moved);
    books.cursor = isAfter(page.cursor, until) ? until : page.cursor;
    store(books, file);
    yield events;
  }
}

/** @param {Gateway} gateway @param {string} account @param {string} file */
async function run(gateway, account, file) {
  if (!existsSync(file)) store(await gateway.balance(account), file);
  /** @type {Books} */
  const books = JSON.parse(readFileSync(file, "utf8").replace(BARE_BALANCE, '$1"$2"'));
  if (books.account !== account) throw new Error(`${file} has the books of ${books.account}`);

  // An earlier run may have booked some of these transfers. Each other must be heard of once.
  /** @type {Map<string, {txid: string, times: number}>} */
  const due = new Map();
  let refused = 0;
  for await (const answered of payAll(gateway, process.stdin)) {
    for (const [call, result] of answered) {
      if (result.error) {
        refused++;
      } else if (
        call.fields.procedure === "ledger.transfer" &&
        isAfter(result.txid, books.cursor)
      ) {
        due.set(call.fields.request_id, { txid: result.txid, times: result.declined ? 0 : 1 });
      }
    }
  }

  const ledger = await gateway.balance(account);
  // Other senders may use the same IDs, and under a grant ours is not the account's bank.
  let us = "";
  /** @type {Map<string, number>} */
  const heard = new Map();
  for await (const events of follow(gateway, books, file, ledger.cursor)) {
    for (const { type, sender, request_id: name, txid } of events) {
      if (type !== "payment" || !due.has(name)) continue;
      heard.set(`${sender}/${name}`, (heard.get(`${sender}/${name}`) ?? 0) + 1);
      if (txid === due.get(name)?.txid) us = sender;
    }
  }
  const timesPaid = (/** @type {string} */ name) => heard.get(`${us}/${name}`) ?? 0;
  const found = [...due]
    .filter(([name, { times }]) => timesPaid(name) !== times)
    .map(([name]) => `${name} paid ${timesPaid(name)} times`);
  if (books.balance !== ledger.balance)
    found.push(`the events lead to ${books.balance}, not to ${ledger.balance}`);
  if (refused) found.push(`${refused} calls were refused; look up their request IDs`);
  if (found.length) throw new Error(found.join("\n"));
  const paid = [...due.values()].reduce((sum, { times }) => sum + times, 0);
  console.log(`reconciled ${paid} payments; the balance is ${books.balance}`);
}

try {
  const { values, positionals } = parseArgs({
    options: {
      port: { type: "string" },
      "token-file": { type: "string" },
      books: { type: "string" },
    },
    allowPositionals: true,
  });
  if (positionals.length !== 1 || !values["token-file"] || !values.books) {
    throw new Error(
      "usage: node pay.mjs ACCOUNT --token-file FILE --books FILE [--port 7390] < CALLS",
    );
  }
  const token = readFileSync(values["token-file"], "utf8").trim();
  await run(new Gateway(values.port ?? "7390", token), positionals[0], values.books);
} catch (error) {
  console.error(error instanceof Error ? error.message : error);
  process.exitCode = 1;
}
