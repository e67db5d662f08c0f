// An incident also ends when the records of its failing site stop, and that is no recovery.

import { html } from "../vendor/preact-htm.js";
import { call, useAnswer, usePoll } from "../api.js";
import { Notice, SiteNames } from "../parts.js";
import { isTowardFiring } from "../rules.js";

/** Only this many of the sites behind an incident are looked at, the strongest first. */
const CULPRITS = 3;
/** Shippers that are well leave pauses up to this long. */
const PAUSE_MS = 2000;

/** The sites that took an ended incident across, and have taken no record since it ended. Undefined until that is known. */
export function useSilentCulprits(rule, incident, nowMs) {
  const endMs = incident?.ended_at_unix_ms;
  const cut = useAnswer(endMs ? `cuts/${incident.id}` : null);
  const culprits = (cut.data?.movers ?? []).filter((mover) => isTowardFiring(rule, mover.moved_by));
  const names = culprits.slice(0, CULPRITS).map((mover) => mover.site);
  const sites = usePoll(names.join(" "), 2000, () => Promise.all(names.map((name) => call(`sites/${encodeURIComponent(name)}`))));
  const isAwaited = ({ data, problem }) => !data && !problem;
  if (incident === undefined || (endMs && [cut, sites].some(isAwaited))) return undefined;
  const isSilent = ({ present, silent_ms, input }) =>
    present && input?.idle_ms > PAUSE_MS && nowMs - silent_ms - input.idle_ms < endMs;
  return (sites.data ?? []).filter(isSilent).map((site) => site.name);
}

export const SilentCulprits = ({ names }) =>
  names?.length > 0 &&
  html`
    <${Notice} look="UNCERTAIN" title="The last incident may not be over">
      <p>It came from <${SiteNames} names=${names} />, where no record has arrived since before it ended. Check the log shippers.</p>
    <//>
  `;
