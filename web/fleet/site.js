// One site: how it stands, what it counts for, and what has happened to it.

import { html } from "../vendor/preact-htm.js";
import { usePoll } from "../api.js";
import { Edits } from "../edits.js";
import { count, duration, plain } from "../format.js";
import { Incidents } from "../incidents/history.js";
import { Absent, Badge, Card, Command, Fact, GroupName, Notice, Shape, Tags } from "../parts.js";
import { ruleLink } from "../routes.js";
import { Changes } from "../rule/history.js";
import { hasLostInput, hasStopped, isDownToOne, isLate, leaveOf, membersBehind, stateOf } from "./state.js";

export function SiteView({ name, rules, inContact, leaseMs, nowMs }) {
  const { data, problem } = usePoll(`sites/${encodeURIComponent(name)}`, 2000);
  const site = inContact && !problem ? data : null;
  const held = usePoll(`incidents?${new URLSearchParams({ waiting_for: name, limit: 1 })}`, 2000).data?.total;
  const state = site && stateOf(site);
  const heading = html`
    <div class="heading">
      <div>
        <a class="up" href="#/fleet">Fleet</a>
        <h1>${state && html`<span role="status"><${Badge} look=${state.look}>${state.words.toUpperCase()}<//></span>`}${name}</h1>
        ${site && html`<p>${site.url}${site.via && `, by way of ${site.via}`}${site.members?.filter((it) => it.active).map((it) => `, a pair whose machine ${it.member} is active`)}<${Tags} tags=${site.labels} /></p>`}
      </div>
    </div>
  `;
  if (!site) {
    return html`${heading}<div class="card"><${Absent} problem=${inContact ? problem : "there is no contact"} /></div>`;
  }
  const ruleOf = (change) => rules.find((rule) => rule.name === change.rule);
  const subject = ({ rule, group }) => html`${rule}${group && html` · <${GroupName} group=${group} />`}`;
  const chip = (rule) =>
    html`<a class="chip ${rule.look}" href=${ruleLink(rule.name)}><${Shape} look=${rule.look} />${rule.name}</a>`;
  return html`
    ${heading}
    ${held > 0 && html`<${Held} pages=${held} />`}
    <${Troubles} site=${site} />
    ${held > 0 && html`<${Incidents} title="Pages that wait for it" rules=${rules} site=${name} nowMs=${nowMs} />`}
    <${Facts} site=${site} leaseMs=${leaseMs} />
    <div class="columns">
      <${Card} title="Changes of status that name it">
        <${Changes} changes=${site.changes} ruleOf=${ruleOf} subject=${subject} />
      <//>
      <div class="stack">
        <${Card} title="Rules that it counts for">
          <div class="chips">${rules.filter((rule) => site.rules.includes(rule.name)).map(chip)}</div>
        <//>
        <${Card} title="Who changed it"><${Edits} edits=${site.edits} /><//>
      </div>
    </div>
  `;
}

const Held = ({ pages }) => html`
  <${Notice} look="OPEN" title="${count(pages, "open page")} ${pages === 1 ? "is" : "are"} waiting for this site">
    <p>Putting it in maintenance, retiring it or accepting its loss can resolve ${pages === 1 ? "that page" : "them"} although the failure goes on.</p>
  <//>
`;

const Troubles = ({ site }) => html`
  ${
    isDownToOne(site) &&
    html`
    <${Notice} look="UNCERTAIN" title="Its machine ${membersBehind(site).map((it) => it.member).join(" and ")} is down or behind">
      <p>Every record still counts, but nothing can take over if the other fails. Check that machine's process and its log.</p>
    <//>
  `
  }
  ${
    site.duplicate &&
    html`
    <${Notice} look="UNCERTAIN" title="Two processes claim this name">
      <p>Stop the one that should not. If you cannot account for it, revoke the site.</p>
    <//>
  `
  }
  ${
    !site.present &&
    !site.maintenance &&
    html`
    <${Notice} look="UNCERTAIN" title="It is missing, so its rules are UNCERTAIN">
      <p>Check the process and its network. If it will be away for a while, let its rules go on without it:</p>
      <p><${Command} words="sites maintenance ${site.name} --for 2h" /></p>
    <//>
  `
  }
  ${
    site.fault &&
    html`
    <${Notice} look="UNCERTAIN" title=${site.fault}>
      <p>Its log says why.${hasLostInput(site) && " If that input is gone for good, let its rules go on without it:"}</p>
      ${hasLostInput(site) && html`<p><${Command} words="sites accept-loss ${site.name}" /></p>`}
    <//>
  `
  }
  ${
    site.maintenance &&
    html`
    <${Notice} look="NOTE" title="In maintenance ${leaveOf(site.maintenance)}">
      <p>${site.present ? "It still counts, as it can be reached." : "It is away, and its rules are judged without it."}</p>
    <//>
  `
  }
  ${
    hasStopped(site) &&
    html`
    <${Notice} look="UNCERTAIN" title="It has taken no record for ${duration(site.input.idle_ms)}">
      <p>Check its shippers. No rule can see requests that never reach the site.</p>
    <//>
  `
  }
  ${
    isLate(site) &&
    html`
    <${Notice} look="UNCERTAIN" title="Its records are arriving too late">
      <p>They are too old for the windows, or older than <code>max_age</code>, so no rule counts them. Check its shippers' backlog and clocks.</p>
    <//>
  `
  }
`;

function Facts({ site: { present, silent_ms, lag_ms, records, input }, leaseMs }) {
  return html`
    <dl class="card facts">
      <${Fact} name="Silent for" note="up to ${duration(leaseMs)} is normal${lag_ms === null ? "" : `; it lags ${plain(lag_ms)} ms`}">
        ${silent_ms === null ? "not heard yet" : duration(silent_ms)}
      <//>
      <${Fact} name="Records in its window" note="roughly, at its last report">${present ? plain(records) : "—"}<//>
      <${Fact} name="Records rejected" note=${input && `${plain(input.rejected)} malformed and ${plain(input.late)} late, since it started`}>
        ${input ? plain(input.rejected + input.late) : "—"}
      <//>
      <${Fact} name="Unreadable fields" note="each was taken as absent">${input ? plain(input.unreadable) : "—"}<//>
    </dl>
  `;
}
