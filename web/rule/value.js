// One group's value now, and over time. The leader asks the sites for a calm group's while its page is open.

import { html } from "../vendor/preact-htm.js";
import { call, usePoll } from "../api.js";
import { TICK_MS, count, duration, endOfTickMs, moment, number, plain } from "../format.js";
import { Fact, Notice, SiteNames } from "../parts.js";
import { valueAt } from "../rules.js";
import { RANGES_MS, TrendCard } from "./trend.js";

/** The leader keeps a group's values for an hour. */
const RANGES = RANGES_MS.slice(0, 3);
const KEPT_TICKS = RANGES.at(-1) / TICK_MS;

function joinPoints(...lists) {
  const points = [...new Map(lists.flat().map((point) => [point.tick, point])).values()];
  return points.sort((a, b) => a.tick - b.tick);
}

const lastHour = (points) => points.filter((point) => point.tick > points.at(-1).tick - KEPT_TICKS);

/** A new leader starts with no chart, so the page keeps the points that it has. Nobody is looking at a hidden tab. */
export function useGroupValue(path) {
  return usePoll(path, 2000, async (held) => {
    if (document.hidden) return held;
    const news = await call(path, "POST");
    const join = ([kind, points]) => [kind, lastHour(joinPoints(held?.series[kind] ?? [], points))];
    return { ...news, series: Object.fromEntries(Object.entries(news.series).map(join)) };
  });
}

export const hasTooFew = (latest, rule) => latest?.seen && latest.records > 0 && latest.records < rule.min_records;

export function ValueFact({ answer: { data, problem }, rule }) {
  const latest = data?.latest;
  if (!latest) {
    const why = data ? "the sites have not answered yet" : (problem ?? "asking the sites…");
    return html`<${Fact} name="Value" note=${why}>—<//>`;
  }
  const note = [
    latest.seen && !hasTooFew(latest, rule) && latest.reason,
    `${latest.records === null ? "" : `${count(latest.records, "record")} `}at ${moment(endOfTickMs(latest.tick))}`,
    latest.partial && "incomplete",
    (!data.fresh || problem) && "no newer value can be had yet",
  ];
  return html`
    <${Fact} name="Value" note=${note.filter(Boolean).join("; ")}>
      ${latest.value === null ? "—" : number(latest.value, rule.limit)}
    <//>
  `;
}

/** The sites that `status` is missing are named in its own notice. */
export function ValueNotices({ latest, status, rule }) {
  const others = latest.lacking_sites.filter((site) => !status.missing_sites.includes(site));
  const lacking =
    others.length > 0 && html`<p class="note">The value lacks the records of <${SiteNames} names=${others} />.</p>`;
  if (hasTooFew(latest, rule)) return html`<${TooFew} latest=${latest} rule=${rule} />${lacking}`;
  if (latest.seen) return lacking;
  const who = latest.partial ? "No site that answered" : "No site";
  return html`
    <${Notice} look="UNCERTAIN" title="${who} has seen this ${rule.by.join(" and ")} in the last ${duration(rule.window_ms)}">
      <p>${latest.partial ? "Its records may all be at the other sites." : "Check the spelling: capitals matter."}${rule.where && html` Only records where <code>${rule.where}</code> count.`}</p>
    <//>
    ${lacking}
  `;
}

function TooFew({ latest: { records, failures }, rule }) {
  const failed = failures === null ? "" : `, and ${failures === records && records > 1 ? "all" : plain(failures)} of them failed`;
  return html`
    <${Notice} look="UNCERTAIN" title="It has ${count(records, "record")} in the last ${duration(rule.window_ms)}${failed}">
      <p>It cannot fire with fewer than ${plain(rule.min_records)}, whatever they show. That is the rule's <code>min_records</code>.</p>
    <//>
  `;
}

/** The values at its changes are in the store, so they are on the chart whoever leads. */
export function GroupTrend({ rule, answer: { data, problem }, incident, changes, nowMs }) {
  const atChanges = (isPartial) =>
    changes
      .filter((change) => valueAt(change) !== null && Boolean(change.partial) === isPartial)
      .map((change) => ({ tick: change.cut_tick, value: valueAt(change) }));
  const series = data && {
    estimates: [],
    exact: joinPoints(atChanges(false), data.series.exact),
    partial: joinPoints(atChanges(true), data.series.partial),
  };
  if (data?.latest?.seen === false && series.exact.length + series.partial.length === 0) return null;
  return html`
    <${TrendCard} rule=${rule} series=${series} problem=${problem} ranges=${RANGES} incident=${incident} changes=${changes} nowMs=${nowMs}>
      <p class="note">Values are collected while ${rule.isKeyed && "a group fires or is pending, and while "}this page is open.</p>
    <//>
  `;
}
