// One box that finds a customer, a site or a rule.

import { html } from "./vendor/preact-htm.js";
import { call, usePoll } from "./api.js";
import { stateOf } from "./fleet/state.js";
import { moment } from "./format.js";
import { PhaseBadge, Row, hasPageIn, openSince } from "./incidents/row.js";
import { Badge, Card, GroupName, Search, matches } from "./parts.js";
import { groupQuery, ruleLink, siteLink } from "./routes.js";
import { rulePath } from "./rules.js";

/** Of each kind of thing. */
const ROWS = 6;
/** So many incidents are looked through for groups. */
const INCIDENTS = 100;

/**
 * The group that someone means who typed `typed`, and saw only `listed`. Groups that are well are in no list, so the sites
 * are asked whether they know the text as it is.
 */
export async function meantGroup(rule, typed, listed) {
  const value = call(`${rulePath(rule.name)}/group/value?${groupQuery(typed)}`, "POST");
  const isUnknown = await value.then(
    ({ latest }) => latest?.seen === false,
    (error) => [400, 404].includes(error.cause),
  );
  return isUnknown ? listed : typed;
}

/** @param {string} text */
const incidentsPath = (text) => `incidents?${new URLSearchParams({ search: text, limit: INCIDENTS })}`;

/** What a text finds: the groups that have had an incident, each with its latest; the rules in which it could be a group; and sites. */
function find(text, rules, sites, incidents) {
  const [, field, value = text] = /^([\w.]+)\s*=\s*"?(.+?)"?$/.exec(text) ?? [];
  const isField = rules.some((rule) => rule.by.includes(field));
  const typed = rules
    .filter((rule) => rule.isKeyed && rule.by.length === 1 && (!isField || rule.by[0] === field))
    .map((rule) => ({ rule, group: { [rule.by[0]]: isField ? value : text } }));
  const linkOf = ({ rule, group }) => ruleLink(rule.name, group);
  const groups = incidents
    .map((incident) => ({ incident, group: incident.group, rule: rules.find((it) => it.name === incident.rule) }))
    .filter(({ rule, group }) => rule?.isGrouped && hasPageIn(rule, group) && !matches(rule.name, text))
    .filter((one, nth, all) => all.findIndex((other) => linkOf(other) === linkOf(one)) === nth);
  const isIn = (others) => (one) => others.some((other) => linkOf(other) === linkOf(one));
  const unlisted = typed.filter((one) => !isIn(groups)(one));
  return { groups, unlisted, whole: groups.filter(isIn(typed)), sites: sites.filter((site) => matches(site.name, text)) };
}

/** Where Enter leads: to the only thing that has this whole name or was found, or to the only rule that the text could be a group of. */
async function onlyLink(text, rules, allSites) {
  const incidents = await call(incidentsPath(text)).then(({ incidents }) => incidents, () => []);
  const { groups, unlisted, whole, sites } = find(text, rules, allSites, incidents);
  const named = [...sites.map(({ name }) => [name, siteLink(name)]), ...rules.map(({ name }) => [name, ruleLink(name)])];
  const [exact, others] = [named.find(([name]) => name === text), named.filter(([name]) => matches(name, text))];
  if (exact || (others.length === 1 && groups.length === 0)) return (exact ?? others[0])[1];
  if (whole.length === 1) return ruleLink(whole[0].rule.name, whole[0].group);
  const [only, ...more] = groups.length > 0 ? groups : unlisted;
  if (!only || more.length + others.length > 0) return null;
  const typed = groups.length > 0 && unlisted.find(({ rule }) => rule === only.rule);
  return ruleLink(only.rule.name, typed ? await meantGroup(only.rule, typed.group, only.group) : only.group);
}

export function FinderBox({ rules, sites, text, onText }) {
  const field = rules.find((rule) => rule.isKeyed)?.by.find((name) => !name.startsWith("site."));
  const open = async (input) => {
    const link = text.trim() && (await onlyLink(text.trim(), rules, sites));
    if (link) location.hash = link;
    else input.blur();
  };
  return html`<${Search} label="Find by ${field ? `${field}, ` : ""}site or rule" text=${text} onText=${onText} onEnter=${open} />`;
}

/** The rules that match are not here, since the list of rules is narrowed to those. */
export function Found({ text, rules, sites: allSites, nowMs }) {
  const { data } = usePoll(incidentsPath(text), 3000);
  const { groups, unlisted, sites } = find(text, rules, allSites, data?.incidents ?? []);
  const name = (rule, group) => html`<${GroupName} group=${group} by=${rule.by} />`;
  const ofGroup = ({ rule, group, incident }) => html`
    <${Row} href=${ruleLink(rule.name, group)} badge=${html`<${PhaseBadge} incident=${incident} />`} name=${name(rule, group)} context=${rule.name}>
      ${incident.ended_at_unix_ms ? `ended at ${moment(incident.ended_at_unix_ms)}` : openSince(incident, nowMs)}
    <//>
  `;
  const ofSite = (site) => {
    const { look, words } = stateOf(site);
    return html`<${Row} href=${siteLink(site.name)} badge=${html`<${Badge} look=${look}>SITE<//>`} name=${site.name}>${words}<//>`;
  };
  const lookUp = ({ rule, group }) =>
    html`<p class="looked-up"><a href=${ruleLink(rule.name, group)}>Look up ${rule.by[0]} <b>${name(rule, group)}</b> in ${rule.name}</a></p>`;
  return html`
    <${Card} title="Found">
      <ol class="rows found">${groups.slice(0, ROWS).map(ofGroup)}${sites.slice(0, ROWS).map(ofSite)}</ol>
      ${Math.max(groups.length, sites.length) > ROWS && html`<p class="note">There are more. Type more of the name.</p>`}
      ${data && groups.length + sites.length === 0 && html`<p class="note">No site, and nothing that has had an incident, has that in its name.</p>`}
      ${unlisted.map(lookUp)}
    <//>
  `;
}
