// The latency plot and the map of the keyspace.

import { bytes, clock, count, element, fill, table } from "./dom.js";

const PLOT = { width: 640, height: 330, left: 52, right: 632, top: 10, bottom: 306 };
const GRID_STEPS = 4;
const HOTTEST_SHOWN = 3;

// On an idle cluster, the busiest range is not hot.
const HOT_REQUESTS_MIN = 100;

function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

function roundUp(number) {
  const power = 10 ** Math.floor(Math.log10(number));
  return [1, 2, 5, 10].map((step) => step * power).find((round) => round >= number);
}

export function drawLatency(samples) {
  if (samples.length < 2) return fill("latency", element("span", "quiet", "Collecting samples."));
  const first = samples[0].at_millis;
  const last = samples.at(-1).at_millis;
  const stepMicros = roundUp(Math.max(1000, ...samples.map((s) => s.worst_micros)) / GRID_STEPS);
  const x = (at) => PLOT.left + ((PLOT.right - PLOT.left) * (at - first)) / Math.max(1, last - first);
  const y = (micros) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * micros) / (stepMicros * GRID_STEPS);
  const plot = shape("svg", { viewBox: `0 0 ${PLOT.width} ${PLOT.height}`, role: "img", "aria-label": "Write latency" });

  samples.slice(1).forEach((sample, previous) => {
    if (!sample.exporting) return;
    const from = x(samples[previous].at_millis);
    const width = Math.max(0, x(sample.at_millis) - from);
    plot.append(shape("rect", { class: "exporting", x: from, width, y: PLOT.top, height: PLOT.bottom - PLOT.top }));
  });
  for (let step = 0; step <= GRID_STEPS; step++) {
    const level = y(step * stepMicros);
    const at = first + ((last - first) * step) / GRID_STEPS;
    const anchor = step === 0 ? "start" : step === GRID_STEPS ? "end" : "middle";
    plot.append(
      shape("line", { class: "grid", x1: PLOT.left, x2: PLOT.right, y1: level, y2: level }),
      shape("text", { x: PLOT.left - 6, y: level + 4, "text-anchor": "end" }, `${(step * stepMicros) / 1000} ms`),
      shape("text", { x: x(at), y: PLOT.height - 6, "text-anchor": anchor }, clock(at)),
    );
  }
  for (const line of ["median", "worst"]) {
    const points = samples.map((s) => `${x(s.at_millis)},${y(s[`${line}_micros`])}`).join(" ");
    plot.append(shape("polyline", { class: line, points }));
  }
  fill("latency", plot);
}

const bounds = (cell) => `${cell.start || "(first)"} … ${cell.end || "(last)"}`;

function square(cell, busiest) {
  const made = element("div", "cell");
  made.style.setProperty("--done", `${(100 * cell.done_ranges) / cell.ranges}%`);
  made.style.setProperty("--heat", (cell.requests_per_second / busiest) ** 1.5);
  made.title = `${bounds(cell)}, ${bytes(cell.bytes)}, ${count(cell.requests_per_second)}/s, node ${cell.leader}`;
  made.onmouseenter = () => fill("cell", made.title);
  return made;
}

export function drawKeyspace(cells, mappedJob) {
  const byLoad = cells.toSorted((a, b) => b.requests_per_second - a.requests_per_second);
  const busiest = Math.max(HOT_REQUESTS_MIN, byLoad[0]?.requests_per_second ?? 0);
  const perSquare = cells[0]?.ranges > 1 ? `${cells[0].ranges} ranges a square` : "a square for each range";
  fill("keyspace-note", perSquare + (mappedJob ? `; progress of job ${mappedJob}` : ""));
  document.getElementById("keyspace").style.setProperty("--cell", cells.length > 150 ? "12px" : "24px");
  fill("keyspace", ...cells.map((cell) => square(cell, busiest)));
  fill("hottest", table(byLoad.slice(0, HOTTEST_SHOWN), "", {
    "Hottest keys": (cell) => element("span", "key", bounds(cell)),
    Leader: (cell) => cell.leader || null,
    "Requests/s": (cell) => count(cell.requests_per_second),
  }));
}
