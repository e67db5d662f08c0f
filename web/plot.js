// The geometry that the chart and the sparklines share.

/** Maps one range onto another. */
export const linear =
  ([from, to], [start, end]) =>
  (value) =>
    start + ((value - from) / (to - from)) * (end - start);

/** A range that holds the limit and every point, with some air around them. */
export function valueRange(points, limit) {
  const values = [limit, ...points.map((point) => point.value)].filter((value) => !Number.isNaN(value));
  if (values.length === 0) return [0, 1];
  const [low, high] = [Math.min(...values), Math.max(...values)];
  const air = (high - low || Math.abs(limit) || 1) * 0.14;
  return [low - air, high + air];
}

export function multiples([low, high], step) {
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.floor(high / step) - first + 1 }, (_, i) => (first + i) * step || 0);
}

/** About five round values in a range. */
export function roundValues([low, high]) {
  const rough = (high - low) / 6;
  const power = 10 ** Math.floor(Math.log10(rough));
  return multiples([low, high], power * [1, 2, 5, 10].find((step) => step * power >= rough));
}

/** An SVG path through points. It breaks where the next point is `gapAfter(point)` ticks away or more. */
export function line(points, x, y, gapAfter = () => Infinity) {
  const isJoined = (i) => i > 0 && points[i].tick - points[i - 1].tick < gapAfter(points[i - 1]);
  return points
    .map((p, i) => `${isJoined(i) ? "L" : "M"}${x(p.tick).toFixed(1)} ${y(p.value).toFixed(1)}`)
    .join("");
}

/** An SVG path whose round caps are dots: one element, however many there are. */
export const dots = (points, x, y) =>
  points.map((p) => `M${x(p.tick).toFixed(1)} ${y(p.value).toFixed(1)}h.01`).join("");
