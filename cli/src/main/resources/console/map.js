// Draws the regions in a ring, with their replicas and the links between them.

import { byId, shown, svg } from "./dom.js";

const WIDTH = 290;
const HEADING = 28;
const ROW = 50;
const BAR = WIDTH - 24;
const GAP = 90;

export function drawMap({ cluster, replicas, links }) {
  const regions = placeRegions(replicas);
  const boxes = [...regions.values()];
  const edge = (pick, of) => pick(0, ...boxes.map(of));
  const left = edge(Math.min, (box) => box.x - WIDTH / 2) - 2;
  const top = edge(Math.min, (box) => box.y - box.height / 2) - 2;
  const width = edge(Math.max, (box) => box.x + WIDTH / 2) + 2 - left;
  const height = edge(Math.max, (box) => box.y + box.height / 2) + 2 - top;
  const ends = links.map((link) => [link, regions.get(link.from), regions.get(link.to)]);
  byId("map").replaceChildren(
    svg(
      "svg",
      { viewBox: `${left} ${top} ${Math.max(width, 2 * WIDTH + GAP)} ${height}` },
      ...ends.filter(([, from, to]) => from && to).map((end) => drawLink(...end, cluster)),
      ...boxes.map((box) => drawRegion(box, cluster)),
    ),
  );
}

function placeRegions(replicas) {
  const names = [...new Set(replicas.map((replica) => replica.node.region))];
  const members = names.map((name) => replicas.filter((replica) => replica.node.region === name));
  const heightOf = (held) => HEADING + ROW * held.length;
  // Neighbours on a circle of radius 1 are this far apart.
  const chord = names.length > 1 ? 2 * Math.sin(Math.PI / names.length) : Infinity;
  const across = (WIDTH + GAP) / chord;
  const down = (Math.max(0, ...members.map(heightOf)) + GAP) / chord;
  return new Map(
    names.map((name, i) => {
      const angle = (2 * Math.PI * i) / names.length;
      const centre = { x: across * Math.sin(angle), y: -down * Math.cos(angle) };
      return [name, { name, ...centre, replicas: members[i], height: heightOf(members[i]) }];
    }),
  );
}

function drawLink(link, from, to, cluster) {
  const isSlow = cluster.causes.some(
    (cause) =>
      cause.kind === "link" && [link.from, link.to].every((r) => cause.subjects.includes(r)),
  );
  const usual = isSlow ? `, usually ${shown(link.usual_ms)}` : "";
  const middle = { x: (from.x + to.x) / 2, y: (from.y + to.y) / 2 + 4 };
  return svg(
    "g",
    {},
    svg("line", {
      class: isSlow ? "link slow" : "link",
      x1: from.x,
      y1: from.y,
      x2: to.x,
      y2: to.y,
    }),
    svg("text", { class: "trip", ...middle }, `${shown(link.round_trip_ms)} ms${usual}`),
  );
}

function drawRegion(box, cluster) {
  return svg(
    "g",
    { transform: `translate(${box.x - WIDTH / 2} ${box.y - box.height / 2})` },
    svg("rect", { class: "region", width: WIDTH, height: box.height, rx: 8 }),
    svg("text", { class: "name", x: 12, y: 18 }, box.name),
    ...box.replicas.map((replica, i) => drawReplica(replica, HEADING + ROW * i, cluster)),
  );
}

function drawReplica({ node, note, pending, invalid }, y, cluster) {
  const leads = node.name === cluster.leader && node.role === "leader";
  const counts = invalid ? `${shown(invalid)} Invalid` : `${shown(pending)} Pending`;
  const remark = invalid ? "has not heard that they are undone" : note;
  return svg(
    "g",
    { class: "replica", transform: `translate(12 ${y})` },
    svg("title", {}, note),
    svg("text", { class: leads ? "leader" : "", y: 11 }, leads ? `${node.name} leads` : node.name),
    ...(node.role ? drawVersions(pending, invalid, counts) : []),
    svg(
      "text",
      { class: "faint", y: 39 },
      [node.committed, remark].filter(Boolean).join(" · ").slice(0, 52),
    ),
  );
}

/** The bar's scale is logarithmic, so that ten versions and 60,000 both show. */
function drawVersions(pending, invalid, counts) {
  const all = pending + invalid;
  const beyond = Math.min(0.9, Math.log10(1 + all) / 5) * BAR;
  const part = (kind, x, width) => svg("rect", { class: kind, x, y: 17, width, height: 8 });
  const invalidWidth = all ? (beyond * invalid) / all : 0;
  return [
    svg(
      "text",
      { class: invalid ? "invalid" : "pending", x: BAR, y: 11, "text-anchor": "end" },
      counts,
    ),
    part("committed", 0, BAR - beyond),
    part("pending", BAR - beyond, beyond - invalidWidth),
    part("invalid", BAR - invalidWidth, invalidWidth),
  ];
}
