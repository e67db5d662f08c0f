// All rules at a glance, the worst first.

import { html, useState } from "./vendor/preact-htm.js";
import { usePoll } from "./api.js";
import { count, duration } from "./format.js";
import { Badge, Search, Shape, Value, matches } from "./parts.js";
import { dots, line, linear, valueRange } from "./plot.js";
import { evidenceAgeMs } from "./rules.js";

/** Fewer rules than this need no filter. */
const FILTER_FROM = 8;
const SPARK = { width: 140, height: 34 };

/** The worst status, and what is wrong in a few words, if anything is. */
export function headline(rules) {
  const tally = (status) => rules.filter((rule) => rule.status === status).length;
  const bad = ["FIRING", "UNCERTAIN", "PENDING"].filter(tally);
  const trouble = bad.map((status) => `${tally(status)} ${status.toLowerCase()}`).join(", ");
  return { worst: bad[0] ?? "SAFE", trouble, safe: tally("SAFE") };
}

export function Overview({ rules, nowMs, inContact }) {
  const [query, setQuery] = useState("");
  const sparklines = usePoll("sparklines", 3000).data ?? [];
  const pointsOf = (rule) => sparklines.find((sparkline) => sparkline.rule === rule.name)?.points ?? [];
  const shown = rules.filter((rule) =>
    matches([rule.name, rule.status, rule.expression, ...Object.values(rule.labels)].join(" "), query),
  );
  return html`
    <div class="heading">
      <div role="status">${inContact ? html`<${Headline} rules=${rules} />` : html`<h1>Rules</h1>`}</div>
      ${rules.length >= FILTER_FROM && html`<${Search} label="Filter rules" text=${query} onText=${setQuery} />`}
    </div>
    <div class="card rules">
      <div class="rule labels" aria-hidden="true">
        <span>Status</span><span>Rule</span><span>Lately</span><span>Value</span><span>Fires</span>
        <span>Evidence</span>
      </div>
      ${shown.map((rule) => html`<${Row} key=${rule.name} rule=${rule} points=${pointsOf(rule)} nowMs=${nowMs} />`)}
      ${shown.length === 0 && html`<p class="empty">No rule matches.</p>`}
    </div>
  `;
}

function Headline({ rules }) {
  const { worst, trouble, safe } = headline(rules);
  const allSafe = { 1: "The rule is safe", 2: "Both rules are safe" }[safe] ?? `All ${safe} rules are safe`;
  return html`
    <h1 class=${worst}><${Shape} status=${worst} />${trouble || allSafe}</h1>
    ${trouble && safe > 0 && html`<p>${count(safe, "other rule")} ${safe === 1 ? "is" : "are"} safe.</p>`}
  `;
}

function Row({ rule, points, nowMs }) {
  const { current } = rule;
  return html`
    <a class="rule ${rule.status}" href="#/rules/${rule.name}">
      <span class="state">
        <${Badge} status=${rule.status} />
        ${rule.was && html`<small>was ${rule.was.toLowerCase()}</small>`}
      </span>
      <span class="name"><strong>${rule.name}</strong><${Detail} rule=${rule} nowMs=${nowMs} /></span>
      <${Sparkline} points=${points} limit=${rule.limit} />
      <span class="value"><b><${Value} rule=${rule} /></b><small>${rule.reading?.kind}</small></span>
      <span class="condition">${rule.condition}</span>
      <span class="evidence">${current ? `${duration(evidenceAgeMs(current, nowMs))} old` : "—"}</span>
    </a>
  `;
}

function Detail({ rule: { status, current, expression, annotations }, nowMs }) {
  if (status === "UNCERTAIN") {
    const across = current.partial?.across && html`<b>Across the limit on the data at hand: </b>`;
    return html`<small>${across}${current.reason}</small>`;
  }
  if (status === "FIRING") {
    const ago = duration(nowMs - current.changed_at_unix_ms);
    return html`<small>Reported ${ago} ago · ${annotations.summary ?? html`<code>${expression}</code>`}</small>`;
  }
  return html`<small class="brief"><code>${expression}</code></small>`;
}

function Sparkline({ points, limit }) {
  const { width, height } = SPARK;
  if (points.length < 2) return html`<span class="sparkline"></span>`;
  const x = linear([points[0].tick, points.at(-1).tick], [0, width - 4]);
  const y = linear(valueRange(points, limit), [height, 0]);
  return html`
    <svg class="sparkline" viewBox="0 0 ${width} ${height}" aria-hidden="true">
      <path class="limit" d="M0 ${y(limit)}H${width}" />
      <path class="trend" d=${line(points, x, y)} />
      <path class="now" d=${dots(points.slice(-1), x, y)} />
    </svg>
  `;
}
