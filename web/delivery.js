// Whether anyone hears of a page: receivers that take none, and silences.

import { html } from "./vendor/preact-htm.js";
import { usePoll } from "./api.js";
import { duration } from "./format.js";
import { Mark, Notice } from "./parts.js";
import { groupQuery } from "./routes.js";
import { rulePath } from "./rules.js";

/** A failure that is shorter than this may be one slow request. */
const FAILING_MS = 5000;

/** @param {{name: string}} receiver */
const isAlertmanager = ({ name }) => name.startsWith("alertmanager ");

/** The receivers that take no pages, and whether that leaves someone unpaged. One Alertmanager of a cluster is enough. */
export function useDelivery() {
  const { data, problem } = usePoll("receivers", 2000);
  const all = (!problem && data?.receivers) || [];
  const failing = all.filter((it) => it.failing_for_ms >= FAILING_MS);
  const hasStandIn = all.some((it) => isAlertmanager(it) && !failing.includes(it));
  return { failing, isBroken: failing.some((it) => !(isAlertmanager(it) && hasStandIn)) };
}

export function Undelivered({ delivery: { failing, isBroken } }) {
  const line = ({ name, failing_for_ms: ms }) =>
    html`<p>${name.replace(/^alertmanager/, "Alertmanager at").replace(/^webhook/, "The webhook at")} has taken nothing for ${duration(ms)}.</p>`;
  return (
    failing.length > 0 &&
    html`
      <${Notice} look=${isBroken ? "FIRING" : "UNCERTAIN"} title=${isBroken ? "Pages are not getting through" : "An Alertmanager is down, and another takes the pages"}>
        ${failing.map(line)}
        ${isBroken && html`<p>Check it, and watch this dashboard meanwhile. The pages are kept, and are sent once it is back.</p>`}
      <//>
    `
  );
}

/** The form for a silence of a group or of a whole rule, and whether its page is silenced. A shadow rule has neither. */
export const useSilence = (rule, group, isWanted = true) =>
  usePoll(isWanted && !rule.shadow ? `${rulePath(rule.name)}/group/silence?${groupQuery(group)}` : null, 5000).data;

export const SilenceLink = ({ silence, children = "Silence" }) =>
  silence?.url && html`<a href=${silence.url} target="_blank" rel="noreferrer">${children}</a>`;

export const SilenceNotice = ({ silence }) =>
  silence?.silenced && html`<${Notice} look="NOTE" title="Silenced in Alertmanager, so on-call is not notified of it" />`;

export const SilencedMark = ({ rule, group }) =>
  useSilence(rule, group)?.silenced && html`<${Mark} title="On-call is not notified of it">silenced<//>`;
