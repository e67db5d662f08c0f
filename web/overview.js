// All rules at a glance, the worst first.

import { html } from "./vendor/preact-htm.js";
import { usePoll } from "./api.js";
import { InputNotices, keysWatched, lacksInput, sitesWatched, useCoverage } from "./coverage.js";
import { count, duration, plain } from "./format.js";
import { OpenIncidents } from "./incidents/open.js";
import { Badge, Notice, Search, Shape, SiteNames, Value, matches } from "./parts.js";
import { dots, line, linear, valueRange } from "./plot.js";
import { ruleLink, useKept } from "./routes.js";
import { Formula, summaryOf } from "./rule/definition.js";
import { evidenceAgeMs, openIncidentOf, pendingSinceMs, sitesIn } from "./rules.js";

/** Fewer rules than this need no filter. */
const FILTER_FROM = 8;
const SPARK = { width: 140, height: 34 };

const TROUBLES = {
  FIRING: "firing",
  ACROSS: "firing on incomplete data",
  OPEN: "still open",
  UNKNOWN: "unknown",
  PENDING: "pending",
  UNCERTAIN: "uncertain",
  NEW: "new",
};

/** The worst look, and what is wrong in a few words, if anything is. */
export function headline(rules) {
  const tally = (look) => rules.filter((rule) => rule.look === look).length;
  const bad = Object.keys(TROUBLES).filter(tally);
  const trouble = bad.map((look) => `${tally(look)} ${TROUBLES[look]}`).join(", ");
  const [calm, safe] = [tally("CALM"), tally("SAFE")];
  return { worst: bad[0] ?? (calm ? "CALM" : "SAFE"), trouble, calm, safe };
}

export function Overview({ rules, nowMs, inContact }) {
  const [query, setQuery] = useKept("rules", "");
  const known = useCoverage(rules);
  const coverage = inContact ? known : null;
  const sparklines = usePoll("sparklines", 3000).data ?? [];
  const pointsOf = (rule) => sparklines.find((sparkline) => sparkline.rule === rule.name)?.points ?? [];
  const shown = rules.filter((rule) =>
    matches([rule.name, rule.look, rule.expression, ...Object.values(rule.labels)].join(" "), query),
  );
  return html`
    <div class="heading">
      <div role="status">${inContact ? html`<${Headline} rules=${rules} coverage=${coverage} />` : html`<h1>Rules</h1>`}</div>
      ${rules.length >= FILTER_FROM && html`<${Search} label="Filter rules" text=${query} onText=${setQuery} />`}
    </div>
    <${OpenIncidents} rules=${shown} nowMs=${nowMs} />
    <${SitesAway} missing=${sitesIn(rules, "missing_sites")} excluded=${sitesIn(rules, "excluded_sites")} />
    ${coverage && html`<${InputNotices} coverage=${coverage} />`}
    <div class="card rules">
      <div class="rule labels" aria-hidden="true">
        <span>Status</span><span>Rule</span><span>Lately</span><span>Value</span><span>Fires</span>
        <span>Watches</span><span>Checked</span>
      </div>
      ${shown.map((rule) => html`<${Row} key=${rule.name} rule=${rule} covered=${coverage?.of(rule)} points=${pointsOf(rule)} nowMs=${nowMs} />`)}
      ${shown.length === 0 && html`<p class="empty">No rule matches.</p>`}
    </div>
  `;
}

/** What keeps "all safe" from being said of rules that are all SAFE, if anything does. */
function blindSpot(coverage) {
  if (!coverage) return "No rule is firing";
  const blind = coverage.rules.filter(lacksInput).length;
  return blind > 0 && `No rule is firing, but ${count(blind, "rule")} ${blind === 1 ? "is" : "are"} missing input`;
}

function Headline({ rules, coverage }) {
  const { worst, trouble, calm, safe } = headline(rules);
  const allSafe = { 1: "The rule is safe", 2: "Both rules are safe" }[safe] ?? `All ${safe} rules are safe`;
  const are = (n, what) => n > 0 && `${count(n, "rule")} ${n === 1 ? "is" : "are"} ${what}. `;
  const doubt = worst === "SAFE" && blindSpot(coverage);
  const look = doubt ? (coverage ? "UNCERTAIN" : "CALM") : worst;
  return html`
    <h1 class=${look}><${Shape} look=${look} />${trouble || doubt || (calm ? "No rule is firing at the sites that can be reached" : allSafe)}</h1>
    ${(trouble || calm > 0) && html`<p>${are(calm, "UNCERTAIN until the missing sites are back")}${coverage && !blindSpot(coverage) && are(safe, "safe")}</p>`}
  `;
}

/** A site that is away is named here once, and not on the row of each rule. */
const SitesAway = ({ missing, excluded }) => html`
  ${
    missing.length > 0 &&
    html`
    <${Notice} look="UNCERTAIN" title=${html`<${SiteNames} names=${missing} /> ${missing.length === 1 ? "is" : "are"} missing`}>
      <p>The rules that need ${missing.length === 1 ? "it" : "them"} are UNCERTAIN, and are judged on the other sites meanwhile.</p>
    <//>
  `
  }
  ${
    excluded.length > 0 &&
    html`<p class="aside"><${Shape} look="NOTE" /><span>Left out for maintenance: <${SiteNames} names=${excluded} /></span></p>`
  }
`;

function Row({ rule, covered, points, nowMs }) {
  const { current } = rule;
  const lacksAValue = current?.reason_code === "out_of_domain";
  const isPartial = current?.status === "UNCERTAIN" && current.partial && !lacksAValue;
  return html`
    <a class="rule ${rule.look}" href=${ruleLink(rule.name)}>
      <span class="state">
        <${Badge} look=${rule.look} />
        ${rule.was && html`<small>was ${rule.was.toLowerCase()}</small>`}
        ${isPartial && rule.look !== "CALM" && html`<small>on incomplete data</small>`}
      </span>
      <span class="name">
        <strong>${rule.name}</strong>
        <${Detail} rule=${rule} nowMs=${nowMs} />
      </span>
      <${Sparkline} points=${points} limit=${rule.limit} />
      <span class="value">
        ${rule.groups ? html`<${GroupCount} counts=${rule.groups} />` : html`<b><${Value} rule=${rule} /></b><small>${rule.reading?.kind}</small>`}
      </span>
      <span class="condition">${rule.condition}${rule.for_ms > 0 && html`<small>for ${duration(rule.for_ms)}</small>`}</span>
      <span class="watches ${covered && lacksInput(covered) ? "lacking" : ""}">
        ${covered && html`${sitesWatched(covered)}<small>${keysWatched(covered)}</small>`}
      </span>
      <span class="evidence">${current ? `${duration(evidenceAgeMs(current, nowMs))} ago` : "—"}</span>
    </a>
  `;
}

function Detail({ rule, nowMs }) {
  const { look, current } = rule;
  const what = summaryOf(rule) ?? html`<${Formula} rule=${rule} />`;
  const why = current?.reason_code !== "missing_sites" && current?.reason;
  if (look === "UNCERTAIN" || why) {
    return html`<small>${why || `It lacks ${current.missing_sites.length} of its ${count(rule.site_count, "site")}.`}</small>`;
  }
  if (rule.isGrouped && ["FIRING", "ACROSS", "OPEN", "PENDING"].includes(look)) return html`<small>${what}</small>`;
  if (look === "PENDING") {
    return html`<small>Across for ${duration(nowMs - pendingSinceMs(current))} · ${what}</small>`;
  }
  if (openIncidentOf(current)) {
    return html`<small>Open for ${duration(nowMs - current.incident.started_at_unix_ms)} · ${what}</small>`;
  }
  return html`<small class="brief"><${Formula} rule=${rule} /></small>`;
}

function GroupCount({ counts: { firing, partial, pending, unresolved, out_of_domain } }) {
  const across = firing + partial;
  if (across === 0 && unresolved > 0) return html`<b>${count(unresolved, "group")}</b><small>page still open</small>`;
  if (across + pending === 0 && out_of_domain > 0) return html`<b>${count(out_of_domain, "group")}</b><small>with no value</small>`;
  if (across + pending === 0) return html`<small>none firing</small>`;
  const note = across ? `firing${pending ? `, ${plain(pending)} pending` : ""}` : "pending";
  return html`<b>${count(across || pending, "group")}</b><small>${note}</small>`;
}

function Sparkline({ points, limit }) {
  const { width, height } = SPARK;
  if (points.length < 2) return html`<span class="sparkline"></span>`;
  const x = linear([points[0].tick, points.at(-1).tick], [0, width - 4]);
  const y = linear(valueRange(points, limit), [height, 0]);
  return html`
    <svg class="sparkline" viewBox="0 0 ${width} ${height}" aria-hidden="true">
      ${!Number.isNaN(limit) && html`<path class="limit" d="M0 ${y(limit)}H${width}" />`}
      <path class="trend" d=${line(points, x, y)} />
      <path class="now" d=${dots(points.slice(-1), x, y)} />
    </svg>
  `;
}
