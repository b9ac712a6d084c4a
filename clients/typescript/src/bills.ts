/** The objects of a biller's API, under the field names of docs/openapi.yaml. */

import type { Drop, Holder, Loss, Totals } from "./events.js";
import type { Time } from "./time.js";

/** Sums, which can exceed 64 bits. */
export interface Amounts {
  running_us: bigint;
  vcpu_milli_us: bigint;
  memory_mib_us: bigint;
  values: Record<string, bigint>;
  sizes_us: Record<string, bigint>;
}

export interface BillLine extends Amounts {
  dimensions: Record<string, string>;
}

/** One part of a tenant's row. Its amounts are the sum of its own lines. */
export interface BillRow extends Amounts {
  id: string;
  window_start: Time;
  window_end: Time;
  tenant: string;
  part: number;
  parts: number;
  events: bigint;
  lines: BillLine[];
}

/** A host that a window was closed without, under `tally --close-at cutoff`. It may have events after landed_seq, from bound on. */
export interface PassedHost {
  cell: string;
  host: string;
  epoch: number;
  bound: Time;
  landed_seq: bigint;
}

export interface BillWindow extends Totals {
  window_start: Time;
  window_end: Time;
  /** The bills are proven before this time. If it is before window_end, amounts may be too high or too low until adjustments follow. */
  complete_through: Time;
  /** Lowest bound first. passed_omitted counts those after the first 1,000. */
  passed: PassedHost[];
  passed_omitted?: number;
  losses: (Loss & { cell: string })[];
  drops: (Drop & { cell: string })[];
  unresolved: number;
  adjustments: number;
  lapsed: number;
  ignored: number;
  unsized: number;
  closed_at: Time;
}

/** Rows, and then the windows whose rows have all come. Charge each row's id once, and save the cursor. */
export interface BillsPage {
  rows: BillRow[];
  windows: BillWindow[];
  cursor: string;
  /** The next page is ready. */
  more: boolean;
  /** The page is empty, since the database has yet to close again what the caller already has. */
  behind: boolean;
  /** Every setback so far. If the cursor was restored with the database, the caller may have charged those windows already. */
  setbacks?: Setback[];
}

/** The database was found to lack windows that it had closed, as after a restore. See docs/reference/bills.md. */
export interface Setback {
  from?: Time;
  through: Time;
  heard_at: Time;
  noticed_at: Time;
  unproven?: boolean;
}

export interface UsageTotal extends Amounts {
  events: bigint;
  lines: BillLine[];
  lines_omitted?: boolean;
}

/** closed is what has been billed, and open is an estimate. They meet at closed_through. */
export interface Usage {
  tenant: string;
  as_of: Time;
  closed_through?: Time;
  /** These two are as in the BillWindow that ends at closed_through, with up to 100 hosts. */
  complete_through?: Time;
  passed?: PassedHost[];
  closed: UsageTotal;
  open: UsageTotal;
  held_by: (Holder & { cell: string })[];
  silent_cells?: string[];
  /** These three say what the range may lack, as in a BillWindow. */
  losses?: BillWindow["losses"];
  drops?: BillWindow["drops"];
  unresolved?: number;
  /** The sums lack the usage before this time, since `tally --from` left it out. */
  left_out_before?: Time;
  windows?: (Amounts & { window_start: Time; window_end: Time; closed: boolean; events: bigint })[];
  sandboxes?: (Amounts & { sandbox: string })[];
  sandboxes_as_of?: Time;
  /** Asks for the next page of sandboxes. The last page has none. */
  cursor?: string;
}
