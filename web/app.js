// The frame around every view: navigation, and whether there is contact.

import { html, render, useRef } from "./vendor/preact-htm.js";
import { usePoll } from "./api.js";
import { Undelivered, useDelivery } from "./delivery.js";
import { EditsView } from "./edits.js";
import { SiteView } from "./fleet/site.js";
import { FleetView } from "./fleet/view.js";
import { count, moment, timeZone } from "./format.js";
import { IncidentsView } from "./incidents/history.js";
import { Overview, headline } from "./overview.js";
import { Notice, Shape } from "./parts.js";
import { QueryView } from "./query/view.js";
import { groupQuery, useRoute } from "./routes.js";
import { GroupView } from "./rule/group.js";
import { RuleView } from "./rule/view.js";
import { judge, sitesIn } from "./rules.js";

/** The tab that each view belongs to, unless that is the rules'. */
const TABS = { incidents: "incidents", fleet: "fleet", sites: "fleet", changes: "changes", query: "query" };

function App() {
  const main = useRef();
  const route = useRoute(main);
  const { data, problem } = usePoll("rules", 1000);
  const rules = data ? judge(data, !problem) : [];
  const delivery = useDelivery();
  const missing = sitesIn(rules, "missing_sites").length;
  const mark = (tab) => ((TABS[route.view] ?? "rules") === tab ? "page" : null);

  // A hidden tab's timers may stop, so its title never claims that all is well.
  const trouble = problem
    ? "No contact"
    : (delivery.isBroken && "Pages are not getting through") || headline(rules).trouble || (missing && `${count(missing, "site")} missing`);
  document.title = trouble ? `${trouble} · safezone` : "safezone";

  return html`
    <header class="top">
      <span class="brand"><img src="web/icon.svg" alt="" /><span>safezone</span></span>
      <nav>
        <a href="#/" aria-current=${mark("rules")}>Rules</a>
        <a href="#/incidents" aria-current=${mark("incidents")}>Incidents</a>
        <a href="#/fleet" aria-current=${mark("fleet")}>
          Fleet${missing > 0 && html`<span class="pill">${missing}<span> missing</span></span>`}
        </a>
        <a href="#/query" aria-current=${mark("query")}>Ask</a>
        <a href="#/changes" aria-current=${mark("changes")}>Changes</a>
      </nav>
      <span class="contact">
        ${problem ? html`<${Shape} look="UNKNOWN" />No contact` : data && html`<i></i>Live`}
      </span>
    </header>
    <main ref=${main} tabindex="-1">
      ${problem && html`<${LostContact} problem=${problem} lastMs=${data?.now_unix_ms} />`}
      ${!problem && html`<${Undelivered} delivery=${delivery} />`}
      ${!problem && data?.too_far_apart && html`<${TooFarApart} warning=${data.too_far_apart} />`}
      ${data && html`<${View} route=${route} rules=${rules} answer=${data} inContact=${!problem} />`}
    </main>
    <footer>
      ${data && `${count(rules.length, "rule")}, version ${data.version} · `}Times are in ${timeZone()} ·${" "}
      <a href="openapi.json">API</a>
    </footer>
  `;
}

function View({ route: { view, name, epoch, group }, rules, answer, inContact }) {
  const known = { rules, inContact, nowMs: answer.now_unix_ms, leaseMs: answer.lease_ms };
  if (view === "fleet") return html`<${FleetView} ...${known} />`;
  if (view === "sites") return html`<${SiteView} key=${name} name=${name} ...${known} />`;
  if (view === "incidents") return html`<${IncidentsView} ...${known} />`;
  if (view === "changes") return html`<${EditsView} />`;
  if (view === "query") return html`<${QueryView} key=${group?.rule} rule=${rules.find((it) => it.name === group?.rule)} />`;
  if (view !== "rules") return html`<${Overview} ...${known} />`;
  const rule = rules.find((rule) => rule.name === name);
  if (!rule) return html`<p class="empty">No running rule has that name. <a href="#/">See all rules.</a></p>`;
  // A rule that is redefined starts afresh. Any other edit leaves the page what it holds, which a new leader may lack.
  const key = `${rule.fingerprint} ${groupQuery(group)}`;
  return html`<${group ? GroupView : RuleView} key=${key} rule=${rule} group=${group} epoch=${epoch} ...${known} />`;
}

const LostContact = ({ problem, lastMs }) => html`
  <${Notice} look="UNKNOWN" role="alert" title="Lost contact: no status is known">
    <p>The coordinator at ${location.host}: ${problem}.</p>
    <p>
      ${lastMs && `Its last good answer was at ${moment(lastMs)}. `}This page keeps trying. If there are other
      coordinators, any of them serves it too.
    </p>
  <//>
`;

const TooFarApart = ({ warning }) => html`
  <${Notice} look="NOTE" title="The coordinators are too far apart">
    <p>${warning}. Every status is still right.</p>
  <//>
`;

render(html`<${App} />`, document.getElementById("app"));
