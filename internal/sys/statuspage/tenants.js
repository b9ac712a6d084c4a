// Which tenants wait for which absent host. It shows only while such a host has grants.

import { byId, clock, count, fill, name, put } from "./draw.js";

/** @typedef {import("./api.js").Holders} Holders */

const MOST_HOSTS = 10;
const MOST_NAMES = 12;

/** @type {(tenants: {count: number, names: string[]}) => {text: string}} */
function some(tenants) {
  const names = tenants.names.slice(0, MOST_NAMES);
  const more = tenants.count - names.length;
  return { text: names.join(", ") + (more > 0 ? `, and ${count(more)} more` : "") };
}

/** @type {(holders: Omit<Holders, "cell_clock">) => void} */
export function showTenants({ held_by, frontier }) {
  const absent = held_by.filter((h) => h.reason !== "healthy");
  byId("tenants-part").hidden = !absent.some((h) => h.tenants);
  fill("tenants", absent.slice(0, MOST_HOSTS).map((h) => [
    name(h),
    h.reason,
    h.tenants ? count(h.tenants.count) : "all",
    h.tenants ? some(h.tenants) : "",
  ]));
  const others = absent.length > MOST_HOSTS ? `${count(absent.length - MOST_HOSTS)} or more hosts are not shown. ` : "";
  put(byId("frontier"), others + (frontier ? `Windows up to ${clock(frontier)} are final for the tenants that no host holds.` : ""));
}
