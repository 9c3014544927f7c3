// Plots the last minutes.

import { byId, shown } from "./dom.js";

const HEIGHT = 120;
const colour = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);

const PLOTS = {
  rates: [
    ["Committed", "committed", (moment) => moment.writes?.committed],
    ["Refused", "invalid", (moment) => moment.writes?.refusals],
  ],
  waits: [
    ["p50", "leader", (moment) => moment.writes?.wait_p50_ms],
    ["p99", "pending", (moment) => moment.writes?.wait_p99_ms],
  ],
  versions: [
    ["Pending", "pending", (moment) => moment.pending],
    ["Invalid", "invalid", (moment) => moment.invalid],
  ],
};

const plots = Object.entries(PLOTS).map(([id, lines]) => {
  const options = {
    width: byId(id).clientWidth,
    height: HEIGHT,
    cursor: { drag: { x: false } },
    scales: { y: { range: (_plot, _least, most) => [0, Math.max(1, most ?? 0) * 1.1] } },
    axes: [
      { size: 24, space: 90, values: "{HH}:{mm}:{ss}" },
      { size: 60, space: 24 },
    ],
    series: [
      { value: "{HH}:{mm}:{ss}" },
      ...lines.map(([label, name]) => ({
        label,
        stroke: colour(name),
        width: 2,
        points: { show: false },
        value: (_plot, value) => shown(value),
      })),
    ],
  };
  return { id, lines, plot: new uPlot(options, [], byId(id)) };
});

export function drawPlots(history) {
  for (const { id, lines, plot } of plots) {
    plot.setSize({ width: byId(id).clientWidth, height: HEIGHT });
    plot.setData([
      history.map((moment) => moment.at_ms / 1000),
      ...lines.map(([, , of]) => history.map((moment) => of(moment) ?? null)),
    ]);
  }
}
