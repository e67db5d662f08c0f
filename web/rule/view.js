// One rule: how it stands, how it got there, and why.

import { html } from "../vendor/preact-htm.js";
import { usePoll } from "../api.js";
import { clock, duration, moment } from "../format.js";
import { Badge, Notice, Value } from "../parts.js";
import { evidenceAgeMs, rulePath } from "../rules.js";
import { CutCard } from "./cut.js";
import { History } from "./history.js";
import { Trend } from "./trend.js";

/** The short form of the runbook's table, by `reason_code`. */
const ADVICE = {
  missing_sites: "Check the process, its network and its clock. If it will be away for long, retire it.",
  duplicate_site:
    "Stop the process that should not use the name. If you cannot account for it, revoke the site.",
  filling: "Wait. It takes longest at the busiest site.",
  lacks_field: "Wait one window.",
  short_log: "Wait until the log is as long as the window.",
  too_many_groups: "Raise the rule's max_groups or max_key_bytes, or keep the stray keys out with where.",
  input_blocked: "The site's /readyz and its log say why. This clears when it takes a batch again.",
  lost_input: "Read the site's log for the cause. This clears when the loss has left the window.",
  too_few_records: "Check the shippers, the rule's filter and its fields' names.",
  no_variance: "A shipper may be filling the field with a default, or it needs decimals.",
  out_of_domain: "Mend the formula, as with max(…, 1).",
};

export function RuleView({ rule, epoch, nowMs, leaseMs }) {
  const history = usePoll(`${rulePath(rule.name)}/history`, 1000);
  const changes = (rule.current && history.data) || [];
  const chosen = epoch ?? rule.current?.epoch;
  return html`
    <div class="heading">
      <div>
        <h1><span role="status"><${Badge} status=${rule.status} /></span>${rule.name}</h1>
        <${Definition} rule=${rule} />
      </div>
    </div>
    ${rule.status === "UNCERTAIN" && html`<${WhyUncertain} current=${rule.current} />`}
    <${Facts} rule=${rule} changes=${changes} nowMs=${nowMs} leaseMs=${leaseMs} />
    <${Trend} rule=${rule} changes=${changes} nowMs=${nowMs} />
    ${
      rule.current &&
      html`
      <div class="columns">
        <${CutCard} rule=${rule} epoch=${chosen} />
        <${History} rule=${rule} poll=${history} chosen=${chosen} />
      </div>
    `
    }
  `;
}

function Definition({ rule: { expression, window_ms, labels, annotations } }) {
  const { summary, ...others } = annotations;
  const linked = (text) => (/^https?:\/\//.test(text) ? html`<a href=${text}>${text}</a>` : text);
  const tag = ([name, text]) => html`<span class="tag">${name}: ${linked(text)}</span>`;
  return html`
    <p>
      <code>${expression}</code> over ${duration(window_ms)}${summary && ` · ${summary}`}
      ${[...Object.entries(labels), ...Object.entries(others)].map(tag)}
    </p>
  `;
}

function WhyUncertain({ current: { reason, reason_code, partial, missing_sites } }) {
  const side = partial?.across ? html`<b>across the limit</b>` : "not across the limit";
  return html`
    <${Notice} status="UNCERTAIN" title="Uncertain: ${reason}">
      ${partial && html`<p>On the data at hand, the value is ${side}.</p>`}
      <p>${ADVICE[reason_code]} ${missing_sites.length > 0 && html`<a href="#/fleet">See the fleet.</a>`}</p>
    <//>
  `;
}

const Fact = ({ name, note, children }) =>
  html`<div><dt>${name}</dt><dd>${children}</dd><dd class="note">${note}</dd></div>`;

function Facts({ rule, changes, nowMs, leaseMs }) {
  const { current, reading } = rule;
  const sinceMs = current && statusSinceMs(current, changes);
  return html`
    <dl class="card facts">
      <${Fact} name="Value" note=${reading && `${reading.kind}${reading.atMs ? `, at ${clock(reading.atMs)}` : ""}`}>
        <${Value} rule=${rule} />
      <//>
      <${Fact} name="Fires" note=${current && (rule.mode === "pushing" ? "sites send their sums" : "sites check it, in silence")}>
        ${rule.condition}
      <//>
      <${Fact} name="In this status" note=${current ? `since ${moment(sinceMs)}` : rule.was && `was ${rule.was.toLowerCase()}`}>
        ${current ? duration(nowMs - sinceMs) : "—"}
      <//>
      <${Fact} name="Age of the evidence" note="the lease is ${duration(leaseMs)}">
        ${current ? duration(evidenceAgeMs(current, nowMs)) : "—"}
      <//>
    </dl>
  `;
}

/** A new leader restates a status, which does not make it younger. */
function statusSinceMs(current, changes) {
  const earlier = [current, ...changes.filter((change) => change.epoch < current.epoch)];
  const first = earlier.find((_, i) => earlier[i + 1]?.status !== current.status);
  return first.changed_at_unix_ms;
}
