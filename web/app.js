// The frame around every view: navigation, and whether there is contact.

import { html, render, useEffect, useRef, useState } from "./vendor/preact-htm.js";
import { usePoll } from "./api.js";
import { FleetView } from "./fleet/view.js";
import { count, moment, timeZone } from "./format.js";
import { Overview, headline } from "./overview.js";
import { Notice, Shape } from "./parts.js";
import { RuleView } from "./rule/view.js";
import { judge, missingSites } from "./rules.js";

/** `#/`, `#/fleet`, `#/rules/NAME` or `#/rules/NAME/EPOCH`. */
function readRoute() {
  const [, view, name, epoch] = location.hash.replaceAll("%3A", ":").split("/");
  return { view, name, epoch: Number(epoch) || null };
}

function useRoute(main) {
  const [route, setRoute] = useState(readRoute);
  useEffect(() => addEventListener("hashchange", () => setRoute(readRoute())), []);
  // As after following a link to another page.
  useEffect(() => {
    main.current.focus({ preventScroll: true });
    scrollTo(0, 0);
  }, [route.view, route.name]);
  return route;
}

function App() {
  const main = useRef();
  const route = useRoute(main);
  const { data, problem } = usePoll("rules", 1000);
  const rules = data ? judge(data, !problem) : [];
  const missing = missingSites(rules).size;
  const isFleet = route.view === "fleet";

  // A hidden tab's timers may stop, so its title never claims that all is well.
  const trouble = problem ? "No contact" : headline(rules).trouble;
  document.title = trouble ? `${trouble} · safezone` : "safezone";

  return html`
    <header class="top">
      <span class="brand"><img src="web/icon.svg" alt="" /><span>safezone</span></span>
      <nav>
        <a href="#/" aria-current=${isFleet ? null : "page"}>Rules</a>
        <a href="#/fleet" aria-current=${isFleet ? "page" : null}>
          Fleet${missing > 0 && html`<span class="pill">${missing} missing</span>`}
        </a>
      </nav>
      <span class="contact">
        ${problem ? html`<${Shape} status="UNKNOWN" />No contact` : data && html`<i></i>Live`}
      </span>
    </header>
    <main ref=${main} tabindex="-1">
      ${problem && html`<${LostContact} problem=${problem} lastMs=${data?.now_unix_ms} />`}
      ${data && html`<${View} route=${route} rules=${rules} answer=${data} inContact=${!problem} />`}
    </main>
    <footer>
      ${data && `${count(rules.length, "rule")}, version ${data.version} · `}Times are in ${timeZone()} ·${" "}
      <a href="openapi.json">API</a>
    </footer>
  `;
}

function View({ route, rules, answer, inContact }) {
  const nowMs = answer.now_unix_ms;
  if (route.view === "fleet") return html`<${FleetView} leaseMs=${answer.lease_ms} inContact=${inContact} />`;
  if (route.view !== "rules")
    return html`<${Overview} rules=${rules} nowMs=${nowMs} inContact=${inContact} />`;
  const rule = rules.find((rule) => rule.name === route.name);
  if (!rule) return html`<p class="empty">No running rule has that name. <a href="#/">See all rules.</a></p>`;
  // A rule that is redefined starts afresh.
  const key = `${rule.name} ${answer.version}`;
  return html`<${RuleView} key=${key} rule=${rule} epoch=${route.epoch} nowMs=${nowMs} leaseMs=${answer.lease_ms} />`;
}

const LostContact = ({ problem, lastMs }) => html`
  <${Notice} status="UNKNOWN" role="alert" title="Lost contact: no status is known">
    <p>The coordinator at ${location.host}: ${problem}.</p>
    <p>
      ${lastMs && `Its last good answer was at ${moment(lastMs)}. `}This page keeps trying. If there are other
      coordinators, any of them serves it too.
    </p>
  <//>
`;

render(html`<${App} />`, document.getElementById("app"));
