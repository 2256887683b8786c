// Plots the metrics of the latest sums. Only a holder of the task's URL key may read a sum, so the page takes
// that key from its fragment, which no server or proxy receives.
"use strict";

const MAX_CURVE_ROUND_COUNT = 100;
const CURVE = { width: 300, height: 150, left: 0, right: 294, top: 18, bottom: 116 };
// A round with one of these codes will never have metrics.
const FINAL_CODES = ["round_aborted", "round_in_gap", "result_expired", "outcome_lost"];

/** The reply of each round that has been read, or null if it has no sum. */
const metricsByRound = new Map();
let isLoadingCurves = false;

function appendShape(svg, name, attributes, text = "") {
  const shape = svg.appendChild(document.createElementNS("http://www.w3.org/2000/svg", name));
  Object.entries(attributes).forEach(([key, value]) => shape.setAttribute(key, value));
  shape.textContent = text;
  return shape;
}

/** Each of `points` has a round, a mean and an error. The band is one standard error on each side. */
function buildCurve(name, points) {
  const formatValue = (value, digitCount = 4) => `${Number(value.toPrecision(digitCount))}`;
  const [first, last] = [points[0], points.at(-1)];
  const low = Math.min(...points.map((point) => point.mean - point.error));
  const high = Math.max(...points.map((point) => point.mean + point.error));
  const scaleRound = (round) => CURVE.right - ((CURVE.right - CURVE.left) * (last.round - round)) / (last.round - first.round || 1);
  const scaleValue = (value) => CURVE.bottom - ((CURVE.bottom - CURVE.top) * (value - low)) / (high - low || 1);
  const listPositions = (sign) => points.map((point) => `${scaleRound(point.round)},${scaleValue(point.mean + sign * point.error)}`);

  const figure = document.createElement("figure");
  const caption = `${name}: ${formatValue(last.mean)} ± ${formatValue(last.error, 2)}`;
  figure.appendChild(document.createElement("figcaption")).textContent = caption;
  const svg = appendShape(figure, "svg", { viewBox: `0 0 ${CURVE.width} ${CURVE.height}`, role: "img", "aria-label": caption });
  appendShape(svg, "polygon", { points: [...listPositions(1), ...listPositions(-1).reverse()].join(" ") });
  appendShape(svg, "polyline", { points: listPositions(0).join(" ") });
  appendShape(svg, "circle", { cx: CURVE.right, cy: scaleValue(last.mean), r: 3 });
  // These labels are above and below the plot, because a margin beside it would cut the sign off a long value.
  appendShape(svg, "text", { x: CURVE.left, y: CURVE.top - 6 }, formatValue(high, 3));
  appendShape(svg, "text", { x: CURVE.left, y: CURVE.bottom + 14 }, formatValue(low, 3));
  appendShape(svg, "text", { x: CURVE.left, y: CURVE.height - 4 }, first === last ? "" : `round ${first.round}`);
  appendShape(svg, "text", { x: CURVE.right, y: CURVE.height - 4, "text-anchor": "end" }, `round ${last.round}`);
  return figure;
}

function renderCurves(rounds) {
  const replies = rounds.map((round) => ({ round, ...metricsByRound.get(round) })).filter((reply) => reply.metrics);
  const names = new Set(replies.flatMap((reply) => Object.keys(reply.metrics)));
  const isSquare = (name) => name.endsWith("_squared") && names.has(name.replace(/_squared$/, ""));
  const figures = [...names].filter((name) => !isSquare(name)).map((name) => buildCurve(
    name,
    replies
      .filter((reply) => Object.hasOwn(reply.metrics, name))
      .map((reply) => ({ round: reply.round, mean: reply.metrics[name], error: reply.standard_errors[name] })),
  ));
  document.getElementById("curves").replaceChildren(...figures);
  return figures.length;
}

/** Reads the rounds up to the latest of `outcomes` that it has not read yet, the latest first. */
async function updateCurves(outcomes) {
  const note = document.getElementById("curves-note");
  const key = new URLSearchParams(location.hash.slice(1)).get("key");
  if (!key) {
    note.textContent = "Open the link from `onesum status --page-url` to see the metrics of this task's sums.";
    return;
  }
  if (isLoadingCurves) return;
  isLoadingCurves = true;
  const lastRound = Math.max(0, ...outcomes.map((outcome) => outcome.round));
  const roundCount = Math.min(lastRound, MAX_CURVE_ROUND_COUNT);
  const rounds = Array.from({ length: roundCount }, (_, index) => lastRound - roundCount + 1 + index);
  try {
    for (const round of rounds.toReversed().filter((round) => !metricsByRound.has(round))) {
      const response = await fetch(`v2/tasks/${encodeURIComponent(key)}/rounds/${round}/metrics`, { signal: AbortSignal.timeout(30000) });
      const reply = await response.json();
      if (!response.ok && !FINAL_CODES.includes(reply.code)) throw new Error(reply.detail);
      metricsByRound.set(round, response.ok ? reply : null);
      renderCurves(rounds);
    }
    note.textContent = renderCurves(rounds) ? "" : "No recent sum has metrics.";
  } catch (error) {
    note.textContent = `The metrics are unavailable: ${error.message}`;
  } finally {
    isLoadingCurves = false;
  }
}
