// What each rule watches, and the sites that are running without giving their rules anything to see.

import { html, useEffect } from "./vendor/preact-htm.js";
import { call, usePoll } from "./api.js";
import { count, plain } from "./format.js";
import { Notice, SiteNames } from "./parts.js";

/** Counting keys costs each site two messages, so a page on a wall does it seldom. */
const RECOUNT_MS = 300_000;
/** It tries this often while some rule has no keys yet. */
const RETRY_MS = 31_000;

/** Three standard errors of an estimate of keys. */
const KEYS_ERROR = 0.19;

/** The answer of `GET /v1/coverage`, with `of(rule)` added. It is null while that is not known. */
export function useCoverage(rules) {
  const { data, problem } = usePoll("coverage", 2000);
  const of = (rule) => data?.rules.find((covered) => covered.rule === rule.name);
  const keyed = rules.filter((rule) => rule.isKeyed);
  const areCounted = keyed.every((rule) => of(rule)?.keys?.count > 0);
  useEffect(() => {
    const recount = () => keyed.length > 0 && !document.hidden && call("coverage", "POST").catch(() => {});
    recount();
    const timer = setInterval(recount, areCounted ? RECOUNT_MS : RETRY_MS);
    return () => clearInterval(timer);
  }, [keyed.length, areCounted]);
  return data && !problem ? { ...data, of } : null;
}

export const sitesWatched = ({ sites, sites_with_input: fed }) =>
  `${fed < sites ? `${plain(fed)} of ` : ""}${count(sites, "site")}`;

/** A count from before a storm can be less than the groups that fire, and is then left out. */
export function keysWatched({ keys }, { groups }) {
  if (keys?.count < (groups?.firing + groups?.partial) * (1 - KEYS_ERROR)) return null;
  const range = () => [1 - KEYS_ERROR, 1 + KEYS_ERROR].map((by) => plain(keys.count * by, 2)).join(" to ");
  return keys && `${keys.exact ? plain(keys.count) : range()} ${keys.count === 1 ? "group" : "groups"}`;
}

/** Whether a SAFE of this rule says less than it seems to. */
export const lacksInput = (covered) => covered.sites === 0 || covered.sites_without_input > 0;

export const InputNotices = ({ coverage: { stopped_sites: stopped, late_sites: late } }) => html`
  ${
    stopped.length > 0 &&
    html`
    <${Notice} look="UNCERTAIN" title=${html`No records are reaching <${SiteNames} names=${stopped} />`}>
      <p>No rule can see what happens there. Check the log shippers.</p>
    <//>
  `
  }
  ${
    late.length > 0 &&
    html`
    <${Notice} look="UNCERTAIN" title=${html`Records are arriving too late at <${SiteNames} names=${late} />`}>
      <p>They are too old for the windows, or older than <code>max_age</code>, so no rule counts them. Check the log shippers' backlog and clocks.</p>
    <//>
  `
  }
`;
