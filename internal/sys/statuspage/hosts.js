// The grid of hosts, and the search among them.

import { get, Part } from "./api.js";
import { advice, byId, clock, count, fill, fillList, name, put, resize } from "./draw.js";

/** @typedef {import("./api.js").Holder} Holder */
/** @typedef {import("./api.js").Host} Host */
/** @typedef {import("./api.js").HostPage} HostPage */
/** @typedef {import("./status.js").Parts} Parts */

const PAGE_ROWS = 20;
const MOST_DEPARTED = 1000;
const SMALL_SQUARES_FROM = 600;

const STATES = ["healthy", "unreachable", "backlog", "hold", "clock", "forked", "damaged", "unconfirmed", "fenced", "lost", "retired", "dropped"];

const filter = /** @type {HTMLInputElement} */ (byId("filter"));
let firstRow = 0;
/** The rows in view that are not healthy, and that held_by does not explain. @type {Host[]} */
let unexplained = [];

/** @type {(h: Host) => string} */
const condition = (h) => (h.cause === "recovery_unconfirmed" ? "unconfirmed" : (h.reason ?? h.state));

/** Hosts that have left are asked for only in a search. Retired and dropped ones can be very many, so those are found only by state or by the start of a name. */
export const search = new Part(async () => {
  const text = filter.value.trim();
  if (!text) return { text, departed: [], more: false, explained: [] };
  const byState = ["retired", "dropped"].includes(text.toLowerCase());
  const prefix = byState ? "" : text.split("/")[0];
  const query = new URLSearchParams({ limit: String(MOST_DEPARTED), state: byState ? text.toLowerCase() : "retired,dropped", prefix });
  const paths = ["v1/hosts?state=lost", `v1/hosts?${query}`, ...unexplained.map((h) => `v1/hosts?host=${encodeURIComponent(h.host)}`)];
  const [lost, retired, ...singles] = /** @type {HostPage[]} */ (await Promise.all(paths.map((path) => get(path))));
  return { text, departed: [...lost.hosts, ...retired.hosts], more: Boolean(retired.next), explained: singles.flatMap((page) => page.hosts) };
});

/** @type {(page: HostPage) => void} */
function showGrid({ hosts, counts }) {
  const totals = [...Map.groupBy(hosts, condition)].map(([state, group]) => ({ state, n: group.length }));
  totals.sort((a, b) => a.state.localeCompare(b.state));
  totals.push({ state: "lost", n: counts.lost }, { state: "dropped", n: counts.dropped ?? 0 }, { state: "retired", n: counts.retired });
  const legend = totals.filter(({ n }) => n > 0);
  fillList("legend", "span", legend.map(({ state, n }) => ({ content: { text: `■ ${count(n)} ${state}`, finds: state }, tone: state })));

  byId("hosts").className = hosts.length > SMALL_SQUARES_FROM ? "many" : "";
  resize(byId("hosts"), "i", hosts.length).forEach((square, i) => {
    const title = `${name(hosts[i])}: ${condition(hosts[i])}`;
    if (square.title === title) return;
    Object.assign(square, { title, className: condition(hosts[i]) });
    square.dataset.finds = name(hosts[i]);
  });
}

/** A state or a cause finds only the hosts that have it, whatever the others are named. @type {(hosts: Host[], text: string) => Host[]} */
function matching(hosts, text) {
  const inState = hosts.filter((h) => condition(h) === text || h.cause === text);
  return inState.length > 0 || STATES.includes(text) ? inState : hosts.filter((h) => name(h).toLowerCase().includes(text));
}

/** @type {(present: Host[], holders: Holder[]) => void} */
function showMatches(present, holders) {
  const text = filter.value.trim();
  byId("found").hidden = !text;
  const found = search.answer?.text === text ? search.answer : undefined;
  const matches = text ? matching([...present, ...(found?.departed ?? [])], text.toLowerCase()) : [];
  if (firstRow >= matches.length) firstRow = 0;
  const rows = matches.slice(firstRow, firstRow + PAGE_ROWS);

  const held = new Map(holders.map((h) => [name(h), h]));
  const explained = new Map(found?.explained.map((h) => [name(h), h]));
  unexplained = rows.filter((h) => h.cause && !held.has(name(h)));
  fill("matches", rows.map((h) => {
    const why = held.get(name(h)) ?? explained.get(name(h)) ?? h;
    return [name(h), condition(h), count(h.landed_seq), clock(h.bound), advice(why)];
  }));
  const range = matches.length > PAGE_ROWS ? `${firstRow + 1} to ${firstRow + rows.length} of ` : "";
  const inState = STATES.includes(text.toLowerCase()) ? ` in the state ${text.toLowerCase()}` : "";
  put(byId("match-count"), `${range}${count(matches.length)} found${inState}.${found?.more ? " More have left: type more of a name." : ""}`);
  byId("previous").ariaDisabled = String(firstRow === 0);
  byId("next").ariaDisabled = String(firstRow + PAGE_ROWS >= matches.length);
}

/** @type {(parts: Parts) => void} */
export function showHosts(parts) {
  const page = parts.hosts.answer;
  if (!page) return;
  showGrid(page);
  showMatches(page.hosts, parts.holders.answer?.held_by ?? []);
}

/** @type {(render: () => void) => void} */
export function listenForSearches(render) {
  /** @type {(row: number) => void} */
  const goTo = (row) => {
    firstRow = row;
    render();
    search.refresh();
  };
  filter.addEventListener("input", () => goTo(0));
  byId("previous").addEventListener("click", () => goTo(Math.max(0, firstRow - PAGE_ROWS)));
  byId("next").addEventListener("click", () => {
    if (byId("next").ariaDisabled !== "true") goTo(firstRow + PAGE_ROWS);
  });
  document.addEventListener("click", (click) => {
    const { finds } = /** @type {HTMLElement} */ (click.target).dataset;
    if (finds === undefined) return;
    filter.value = finds;
    filter.focus();
    goTo(0);
  });
}
