// All rules at a glance, the worst first.

import { html } from "./vendor/preact-htm.js";
import { usePoll } from "./api.js";
import { InputNotices, keysWatched, lacksInput, sitesWatched, useCoverage } from "./coverage.js";
import { FinderBox, Found } from "./finder.js";
import { isDownToOne } from "./fleet/state.js";
import { agreeing, count, duration, plain } from "./format.js";
import { LostSites, sitesToCheck, useAwaitedSites } from "./incidents/lost.js";
import { OpenIncidents } from "./incidents/open.js";
import { Badge, Notice, ShadowMark, Shape, SiteNames, Value, matches, wordOf } from "./parts.js";
import { dots, line, linear, valueRange } from "./plot.js";
import { ruleLink, useKept } from "./routes.js";
import { Formula, summaryOf } from "./rule/definition.js";
import { evidenceAgeMs, openIncidentOf, pendingSinceMs, sitesIn } from "./rules.js";

const SPARK = { width: 140, height: 34 };

const TROUBLES = {
  FIRING: "firing",
  ACROSS: "firing on incomplete data",
  OPEN: "unresolved",
  UNKNOWN: "unknown",
  PENDING: "pending",
  UNCERTAIN: "uncertain",
  NEW: "new",
};

/** A shadow rule pages nobody, so what it finds does not head the page. */
const isRehearsing = (rule) => rule.shadow && !["SAFE", "CALM"].includes(rule.look);

/** The worst look, and what is wrong in a few words, if anything is. */
export function headline(rules) {
  const tally = (look) => rules.filter((rule) => rule.look === look && !isRehearsing(rule)).length;
  const bad = Object.keys(TROUBLES).filter(tally);
  const shadows = rules.filter(isRehearsing).length;
  const trouble = bad.map((look, nth) => `${nth ? tally(look) : count(tally(look), "rule")} ${TROUBLES[look]}`).join(", ");
  const [calm, safe] = [tally("CALM"), tally("SAFE")];
  return { worst: bad[0] ?? (calm ? "CALM" : "SAFE"), trouble, calm, safe, shadows };
}

export function Overview({ rules, nowMs, inContact }) {
  const [query, setQuery] = useKept("rules", "");
  const known = useCoverage(rules);
  const coverage = inContact ? known : null;
  const sparklines = usePoll("sparklines", 3000).data ?? [];
  const sites = usePoll("sites", 5000).data?.sites ?? [];
  const lost = useAwaitedSites(rules);
  const pointsOf = (rule) => sparklines.find((sparkline) => sparkline.rule === rule.name)?.points ?? [];
  const shown = rules.filter((rule) =>
    matches([rule.name, wordOf(rule.look), rule.expression, ...Object.values(rule.labels)].join(" "), query),
  );
  return html`
    <div class="heading">
      <div role="status">${inContact ? html`<${Headline} rules=${rules} coverage=${coverage} />` : html`<h1>Rules</h1>`}</div>
      <${FinderBox} rules=${rules} sites=${sites} text=${query} onText=${setQuery} />
    </div>
    ${inContact && query.trim() && html`<${Found} text=${query.trim()} rules=${rules} sites=${sites} nowMs=${nowMs} />`}
    <${OpenIncidents} rules=${rules} nowMs=${nowMs} />
    <${SitesAway} lost=${lost} missing=${sitesIn(rules, "missing_sites")} excluded=${sitesIn(rules, "excluded_sites")} />
    ${coverage && html`<${InputNotices} coverage=${coverage} />`}
    ${inContact && html`<${LonePairs} names=${sites.filter(isDownToOne).map((site) => site.name)} />`}
    <div class="card rules" hidden=${shown.length === 0}>
      <div class="rule labels" aria-hidden="true">
        <span>Status</span><span>Rule</span><span>Lately</span><span>Value</span><span>Fires</span>
        <span>Watches</span><span>Checked</span>
      </div>
      ${shown.map((rule) => html`<${Row} key=${rule.name} rule=${rule} covered=${coverage?.of(rule)} points=${pointsOf(rule)} nowMs=${nowMs} />`)}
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
  const { worst, trouble, calm, safe, shadows } = headline(rules);
  const allSafe = shadows > 0 ? "No rule that pages is firing" : { 1: "The rule is safe", 2: "Both rules are safe" }[safe] ?? `All ${safe} rules are safe`;
  const are = (n, what) => n > 0 && `${count(n, "rule")} ${n === 1 ? "is" : "are"} ${what}. `;
  const doubt = worst === "SAFE" && blindSpot(coverage);
  const look = doubt ? (coverage ? "UNCERTAIN" : "CALM") : worst;
  return html`
    <h1 class=${look}><${Shape} look=${look} />${trouble || doubt || (calm ? "No rule is firing at the sites that can be reached" : allSafe)}</h1>
    ${(trouble || calm + shadows > 0) && html`<p>${are(calm, "UNCERTAIN until the missing sites are back")}${shadows > 0 && `${count(shadows, "shadow rule")} ${shadows === 1 ? "is" : "are"} not safe. `}${coverage && !blindSpot(coverage) && are(safe, "safe")}</p>`}
  `;
}

/** A site that is away is named here once, and not on the row of each rule. */
const SitesAway = ({ lost, missing, excluded }) => html`
  ${sitesToCheck(lost).length > 0 && html`<${LostSites} lost=${lost} missing=${missing} />`}
  ${
    missing.length > 0 &&
    sitesToCheck(lost).length === 0 &&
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

const LonePairs = ({ names }) =>
  names.length > 0 &&
  html`
    <${Notice} look="UNCERTAIN" title=${html`<${SiteNames} names=${names} /> ${agreeing(names, "is", "are")} down to one machine`}>
      <p>Every record still counts, but there is no second copy to take over. Check the other machine of ${agreeing(names, "the", "each")} pair.</p>
    <//>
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
        ${isPartial && html`<small>on incomplete data</small>`}
      </span>
      <span class="name">
        <strong>${rule.name}</strong>${rule.shadow && html`<${ShadowMark} />`}
        <${Detail} rule=${rule} nowMs=${nowMs} />
      </span>
      <${Sparkline} points=${points} limit=${rule.limit} />
      <span class="value">
        ${rule.groups ? html`<${GroupCount} counts=${rule.groups} />` : html`<b><${Value} rule=${rule} /></b><small>${rule.reading?.kind}</small>`}
      </span>
      <span class="condition">${rule.condition}${rule.for_ms > 0 && html`<small>for ${duration(rule.for_ms)}</small>`}</span>
      <span class="watches ${covered && lacksInput(covered) ? "lacking" : ""}">
        ${covered && html`${sitesWatched(covered)}<small>${keysWatched(covered, rule)}</small>`}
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
    return html`<small>Past the limit for ${duration(nowMs - pendingSinceMs(current))} · ${what}</small>`;
  }
  if (openIncidentOf(current)) {
    return html`<small>Open for ${duration(nowMs - current.incident.started_at_unix_ms)} · ${what}</small>`;
  }
  return html`<small class="brief"><${Formula} rule=${rule} /></small>`;
}

function GroupCount({ counts: { firing, partial, pending, unresolved, out_of_domain } }) {
  const across = firing + partial;
  if (across === 0 && unresolved > 0) return html`<b>${count(unresolved, "group")}</b><small>unresolved</small>`;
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
