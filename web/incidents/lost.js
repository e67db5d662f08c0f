// The sites that an open page is about, and that can no longer be seen. Among many missing sites, these are the ones to check.

import { html } from "../vendor/preact-htm.js";
import { call, useAnswer, usePoll } from "../api.js";
import { agreeing, count } from "../format.js";
import { Notice, SiteNames } from "../parts.js";
import { isTowardFiring, openIncidentOf, sitesIn, withOwnLimit } from "../rules.js";

/** So many held incidents are looked through for their sites. */
const INCIDENTS = 200;
/** The causes of so many of those are looked at. */
const CAUSES = 3;

const showsFailure = (status) => status.status === "FIRING" || status.partial?.across;

/** The epoch of the last change at which an open incident showed its failure. `changes` are its alert's, newest first. */
function lastFailure(status, changes) {
  const { id } = openIncidentOf(status) ?? {};
  const showsIt = (change) => change.incident?.id === id && showsFailure(change);
  return id && ([status, ...changes].find(showsIt)?.epoch ?? id);
}

/** The sites that were past the limit by themselves at a cut, the worst first. */
function failingAt(cut, rule) {
  const fails = ({ own_value: own }) => own !== null && isTowardFiring(rule, own - withOwnLimit(rule, cut).limit);
  return cut && rule ? cut.movers.filter(fails).map((mover) => mover.site) : [];
}

/**
 * The sites that a status's incident waits for, and those that were failing and are among these or are missing. `cause` is the
 * epoch of the cut that shows its failure best, which is one that has those sites.
 */
export function useLostSites(rule, status, changes) {
  const incident = status?.status === "UNCERTAIN" || status?.incident?.phase === "held" ? openIncidentOf(status) : null;
  const first = useAnswer(incident && `cuts/${incident.id}`).data;
  const last = useAnswer(incident && `cuts/${lastFailure(status, changes)}`).data;
  const awaited = incident?.waiting_for ?? [];
  const isLost = (site) => awaited.includes(site) || status.missing_sites.includes(site);
  const lately = failingAt(last, rule).filter(isLost);
  const atFirst = failingAt(first, rule).filter((site) => isLost(site) && !last?.sites.some((it) => it.site === site));
  const cause = atFirst.length > lately.length ? incident.id : lastFailure(status, changes);
  return { awaited, failing: [...new Set([...lately, ...atFirst])], cause, isFiring: incident && showsFailure(status) };
}

/** The same for the pages of some rules, or of the one `rule` among them. One that still fires waits for no site, and may have lost some. */
export function useAwaitedSites(rules, rule) {
  const isHeld = (it) => it.groups?.unresolved > 0 || it.current?.incident?.phase === "held";
  const missing = sitesIn(rules, "missing_sites");
  const mayHaveLost = missing.length > 0 && rules.some((it) => ["FIRING", "ACROSS"].includes(it.look));
  const query = rules.some(isHeld) ? { waiting_for: "*", limit: INCIDENTS } : mayHaveLost && { state: "open", limit: CAUSES };
  const path = query ? `incidents?${new URLSearchParams({ ...query, ...(rule && { rule: rule.name }) })}` : null;
  const { data } = usePoll(path, 3000, async (held) => {
    const { incidents, total } = await call(path);
    const cutOf = async ({ id }) => held?.cuts.find((cut) => cut?.epoch === id) ?? call(`cuts/${id}`).catch(() => null);
    return { incidents, total, cuts: await Promise.all(incidents.slice(0, CAUSES).map(cutOf)) };
  });
  const awaited = [...new Set(data?.incidents.flatMap((it) => it.waiting_for ?? []))];
  const failing = new Set(data?.cuts.flatMap((cut) => failingAt(cut, rules.find((it) => it.name === cut?.rule))));
  const isFiring = awaited.length === 0;
  return { awaited, failing: [...failing].filter((site) => (isFiring ? missing : awaited).includes(site)), isFiring, pages: data?.total };
}

export const sitesToCheck = ({ awaited, failing }) => (failing.length > 0 ? failing : awaited);

export function LostSites({ lost, missing }) {
  const { awaited, failing, isFiring, pages = 1 } = lost;
  const sites = sitesToCheck(lost);
  const others = [...new Set([...awaited, ...missing])].filter((site) => !sites.includes(site));
  const [it, page] = [agreeing(sites, "it", "them"), pages === 1 ? "the page" : isFiring ? "pages" : count(pages, "page")];
  return html`
    <${Notice} look="OPEN" title=${html`Check <${SiteNames} names=${sites} />`}>
      <p>
        ${failing.length > 0 && `${agreeing(failing, "It was", "They were")} failing, and can no longer be seen. `}
        ${
          !isFiring
            ? `The failure no longer shows elsewhere, but ${page} will stay open until data from ${it} show that it is over.`
            : "Other sites are still failing."
        }
      </p>
      <p>Putting ${it} in maintenance, or retiring ${it}, can resolve ${page} although the failure goes on.</p>
      ${others.length > 0 && html`<p class="note">Also out of sight, and not known to have been failing: <${SiteNames} names=${others} />.</p>`}
    <//>
  `;
}
