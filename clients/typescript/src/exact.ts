/** Turns a reply's integers into bigints, in place. They arrive as numbers when small, and as strings when large. */

import type { Amounts } from "./bills.js";
import type { Drop, Page, Sandbox, Totals } from "./events.js";
import { bigints } from "./json.js";

export function makeExact<Field extends string>(object: { [name in NoInfer<Field>]?: bigint }, ...fields: Field[]): void {
  for (const field of fields) {
    const amount = object[field];
    if (amount !== undefined) object[field] = BigInt(amount);
  }
}

export function makeSandboxExact(sandbox: Sandbox): void {
  makeExact(sandbox, "vcpu_milli", "memory_mib", "lease_ms");
  if (sandbox.sizes) sandbox.sizes = bigints(sandbox.sizes);
}

function makeGapExact(gap: Drop | undefined): void {
  if (gap) makeExact(gap, "landed_seq");
}

export function makeTotalsExact(totals: Totals): void {
  makeExact(totals, "events", "moved");
  totals.drops ??= [];
  totals.drops.forEach(makeGapExact);
  totals.losses.forEach(makeGapExact);
}

export function makePageExact(page: Page): void {
  for (const event of page.events) {
    event.seq = BigInt(event.seq);
    event.values = bigints(event.values);
    if (event.sizes) event.sizes = bigints(event.sizes);
  }
  for (const notice of page.notices) makeGapExact(notice.loss ?? notice.drop);
  if (page.early) makeTotalsExact(page.early);
}

export function makeAmountsExact(amounts: Amounts & { events?: bigint; lines?: Amounts[] }): void {
  makeExact(amounts, "running_us", "vcpu_milli_us", "memory_mib_us", "events");
  amounts.values = bigints(amounts.values);
  amounts.sizes_us = bigints(amounts.sizes_us);
  amounts.lines?.forEach(makeAmountsExact);
}
