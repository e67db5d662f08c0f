// A rule's value against its limit, over a strip of its statuses.

import { html, useLayoutEffect, useRef, useState } from "../vendor/preact-htm.js";
import { TICK_MS, clock, endOfTickMs, moment, number, plain } from "../format.js";
import { wordOf } from "../parts.js";
import { dots, line, linear, multiples, roundValues, valueRange } from "../plot.js";
import { lookOf, openIncidentOf } from "../rules.js";

const [PLOT_HEIGHT, STRIP_TOP, STRIP_HEIGHT, HEIGHT] = [230, 236, 18, 274];
/** About the width of a character of a label. */
const CHARACTER_PX = 7.5;
const TIME_LABEL_PX = 90;
const TIME_STEPS_S = [5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10_800, 21_600, 43_200, 86_400, 604_800];
/** The line breaks where nothing was known for this long. */
const GAP_TICKS = 160;
/** Beyond the last hour there are two points in each minute, so two in a row may be two minutes apart. */
const [DETAILED_TICKS, THINNED_GAP_TICKS] = [36_000, 1200];
/** The height of a stretch that is too narrow for its name, as a share of the strip's. */
const NARROW_HEIGHTS = { FIRING: 1, ACROSS: 1, OPEN: 1, UNCERTAIN: 0.6, UNKNOWN: 0.6, CALM: 0.4, SAFE: 0.2 };

function useWidth(element) {
  const [width, setWidth] = useState(0);
  useLayoutEffect(() => {
    const observer = new ResizeObserver(([entry]) => setWidth(entry.contentRect.width));
    observer.observe(element.current);
    return () => observer.disconnect();
  }, []);
  return width;
}

/**
 * The stretches between changes within `ticks`. An outage is one of its own, whatever came before and after it.
 *
 * A stretch begins with its change, whose cut may be far older. A key has stretches only in its incidents, since it
 * otherwise shares its rule's doubts without a change of its own.
 */
function stretches(rule, changes, [from, to]) {
  const start = (change) => change.changed_at_unix_ms / TICK_MS;
  const turns = changes.filter((change, i) => lookOf(change, rule) !== lookOf(changes[i + 1], rule));
  const told = turns.map((turn, i) => ({
    status: turn.status,
    look: lookOf(turn, rule),
    from: start(turn),
    to: i ? start(turns[i - 1]) : Infinity,
  }));
  return rule.outages
    .reduce(withOutage, told.filter((_, i) => !rule.isKeyed || openIncidentOf(turns[i])))
    .map((stretch) => ({ ...stretch, from: Math.max(stretch.from, from), to: Math.min(stretch.to, to) }))
    .filter((stretch) => stretch.to > stretch.from);
}

function withOutage(stretches, outage) {
  const [from, to] = [outage.from_unix_ms / TICK_MS, outage.to_unix_ms / TICK_MS];
  const around = stretches.flatMap((stretch) => [
    { ...stretch, to: Math.min(stretch.to, from) },
    { ...stretch, from: Math.max(stretch.from, to) },
  ]);
  return [...around.filter((stretch) => stretch.to > stretch.from), { look: "UNKNOWN", from, to }];
}

/** The points to draw, in order. A cut taken while UNCERTAIN may leave input out, so it is not called exact. */
function label(series, statuses, changes, [from, to]) {
  const doubts = statuses.filter((stretch) => stretch.status === "UNCERTAIN");
  // A cut comes a moment before its change. Where several changes share one, it was taken for the oldest.
  const atChanges = new Map(changes.map((change) => [change.cut_tick, change.status === "UNCERTAIN"]));
  const partialTicks = new Set(series.partial_ticks);
  const isPartial = ({ tick }) => partialTicks.has(tick) || (atChanges.get(tick) ?? doubts.some((doubt) => doubt.from <= tick && tick < doubt.to));
  const cuts = series.exact.map((point) => ({ ...point, kind: isPartial(point) ? "partial" : "exact" }));
  const partial = (series.partial ?? []).map((point) => ({ ...point, kind: "partial" }));
  const estimates = series.estimates.map((point) => ({ ...point, kind: "estimate" }));
  return [...cuts, ...partial, ...estimates].filter(({ tick }) => from <= tick && tick <= to).sort((a, b) => a.tick - b.tick);
}

export function Chart({ rule, series, changes, incident, ticks, nowMs }) {
  const frame = useRef();
  const width = useWidth(frame);
  const [cursorTick, setCursorTick] = useState(null);

  const statuses = stretches(rule, changes, ticks);
  // Until the frame has been measured the plot is one pixel wide, and each stretch would cover all of it.
  const strip = width > 0 ? statuses : [];
  const points = label(series, statuses, changes, ticks);
  const only = (kind) => points.filter((point) => point.kind === kind);
  const values = valueRange(points, rule.limit);
  const left = 10 + CHARACTER_PX * Math.max(...roundValues(values).map((value) => plain(value).length));
  const across = [left, Math.max(width - 6, left + 1)];
  const [x, y] = [linear(ticks, across), linear(values, [PLOT_HEIGHT, 0])];
  const dotPx = only("exact").length * 8 > width ? 4 : 7;
  const gapAfter = (point) => (nowMs / TICK_MS - point.tick > DETAILED_TICKS ? THINNED_GAP_TICKS : GAP_TICKS);

  const distance = (point) => Math.abs(point.tick - cursorTick);
  const cursor =
    cursorTick && points.reduce((best, p) => (distance(p) < distance(best) ? p : best), points[0]);
  const onPointer = (event) =>
    setCursorTick(linear(across, ticks)(event.clientX - frame.current.getBoundingClientRect().x));
  const onKey = ({ key }) => {
    const from = cursor?.tick ?? Infinity;
    if (key === "ArrowLeft") setCursorTick(points.findLast((point) => point.tick < from)?.tick ?? cursorTick);
    if (key === "ArrowRight") setCursorTick(points.find((point) => point.tick > from)?.tick ?? cursorTick);
  };
  const hide = () => setCursorTick(null);

  return html`
    <div class="chart ${rule.current ? "" : "stale"}" ref=${frame} tabindex="0" role="img"
      aria-label="The value over time. The left and right arrows read its points."
      onPointerMove=${onPointer} onPointerLeave=${hide} onKeyDown=${onKey} onBlur=${hide}>
      <svg width=${width} height=${HEIGHT}>
        <${Axes} x=${x} y=${y} ticks=${ticks} values=${values} across=${across} />
        ${!Number.isNaN(rule.limit) && html`<${Limit} rule=${rule} y=${y(rule.limit)} across=${across} />`}
        ${incident && html`<${Bounds} incident=${incident} x=${x} ticks=${ticks} />`}
        ${strip.map((stretch) => html`<${Stretch} look=${stretch.look} from=${x(stretch.from)} to=${x(stretch.to)} />`)}
        <path class="estimate ${points.length > width ? "dense" : ""}" d=${line(points, x, y, gapAfter)} />
        <path class="exact" stroke-width=${dotPx} d=${dots([...only("exact"), ...only("partial")], x, y)} />
        <path class="hole" stroke-width=${dotPx * 0.55} d=${dots(only("partial"), x, y)} />
        ${cursor && html`<path class="cursor" d="M${x(cursor.tick)} 0V${PLOT_HEIGHT}" />`}
        ${cursor && html`<circle class="cursor" cx=${x(cursor.tick)} cy=${y(cursor.value)} r="6" />`}
      </svg>
    </div>
    ${incident && points.length === 0 && html`<p class="note">No values are kept from that time.</p>`}
    <${Legend} cursor=${cursor} limit=${rule.limit} has=${(kind) => only(kind).length > 0} />
  `;
}

function Axes({ x, y, ticks, values, across: [left, right] }) {
  const ticksOf = (seconds) => (seconds * 1000) / TICK_MS;
  const stepS =
    TIME_STEPS_S.find((s) => x(ticks[0] + ticksOf(s)) - left >= TIME_LABEL_PX) ?? TIME_STEPS_S.at(-1);
  const times = multiples(ticks, ticksOf(stepS)).filter((tick) => x(tick) < right - TIME_LABEL_PX / 4);
  const time = (tick) => (stepS < 43_200 ? clock : moment)(tick * TICK_MS).slice(0, stepS < 60 ? undefined : -3);
  return html`
    ${roundValues(values).map(
      (value) => html`
      <path class="grid" d="M${left} ${y(value)}H${right}" />
      <text x=${left - 8} y=${Math.max(y(value) + 4, 10)} text-anchor="end">${plain(value)}</text>
    `,
    )}
    ${times.map((tick) => html`<text x=${x(tick)} y=${HEIGHT - 3} text-anchor="middle">${time(tick)}</text>`)}
  `;
}

function Limit({ rule, y, across: [left, right] }) {
  const [edge, textY] = rule.above === null ? [PLOT_HEIGHT, y + 16] : [0, y - 7];
  return html`
    <path class="beyond" d="M${left} ${y}H${right}V${edge}H${left}z" />
    <path class="limit" d="M${left} ${y}H${right}" />
    <text class="limit-label" x=${left + 8} y=${textY}>fires ${rule.condition}</text>
  `;
}

function Bounds({ incident, x, ticks: [from, to] }) {
  const ticks = [incident.started_at_unix_ms, incident.ended_at_unix_ms].map((ms) => ms / TICK_MS);
  const lines = ticks.filter((tick) => from <= tick && tick <= to).map((tick) => `M${x(tick)} 0V${PLOT_HEIGHT}`);
  return html`<path class="bounds" d=${lines.join("")} />`;
}

/** One too narrow for its name is still told apart, by its height. */
function Stretch({ look, from, to }) {
  const hasRoom = to - from > (wordOf(look).length + 2) * CHARACTER_PX;
  const height = hasRoom ? STRIP_HEIGHT : STRIP_HEIGHT * NARROW_HEIGHTS[look];
  return html`
    <g class="stretch ${look} ${hasRoom ? "" : "narrow"}">
      <rect x=${from} y=${STRIP_TOP + STRIP_HEIGHT - height} width=${Math.max(to - from - 1, 1)} height=${height} rx="2" />
      ${hasRoom && html`<text x=${from + 7} y=${STRIP_TOP + 13}>${wordOf(look)}</text>`}
    </g>
  `;
}

const Legend = ({ cursor, limit, has }) => html`
  <div class="legend">
    <span><i class="key exact"></i>exact</span>
    ${has("partial") && html`<span><i class="key partial"></i>incomplete: some records are left out</span>`}
    ${has("estimate") && html`<span><i class="key estimate"></i>estimate</span>`}
    <output>${cursor && `${moment(endOfTickMs(cursor.tick))} · ${number(cursor.value, limit)} · ${cursor.kind.replace("partial", "incomplete")}`}</output>
  </div>
`;
