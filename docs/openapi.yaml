openapi: 3.0.3
info:
  title: Plimsoll
  version: "1"
  description: The HTTP API of an agent, a replica and a biller. Each operation is tagged with the servers that have it.
tags:
  - {name: agent, description: "One host's journal."}
  - {name: store, description: "Any replica of a cell. Each reply has the cell's id in the header `Plimsoll-Cell`. A request with that header gets 503 from a replica of any other cell, and from its own the members in `Plimsoll-Replicas`."}
  - {name: biller, description: "A biller or its standby, on `--metrics-listen`, for the roles reader and operator."}
paths:
  /v1/events:
    post:
      tags: [agent]
      operationId: appendEvents
      summary: Save events, all or none.
      description: With `ce-specversion`, the request is one CloudEvent in binary mode, and the body is its data.
      parameters:
        - {name: ungranted, in: query, description: "Save a claim, wake or adopt that has no grant. It may land moved.", schema: {type: string, enum: [save]}}
        - {name: Prefer, in: header, description: "`return=minimal` asks for counts in place of each event's result.", schema: {type: string}}
        - {name: Content-Encoding, in: header, description: The size limit applies after decoding., schema: {type: string, enum: [gzip, identity]}}
        - {name: ce-specversion, in: header, schema: {type: string, enum: ["1.0"]}}
        - {name: ce-id, in: header, description: "With `ce-source`, the event's id.", schema: {type: string}}
        - {name: ce-source, in: header, schema: {type: string}}
        - {name: ce-type, in: header, description: The part after the last dot is the event's type., schema: {type: string}}
        - {name: ce-subject, in: header, description: The tenant., schema: {type: string}}
        - {name: ce-time, in: header, schema: {type: string}}
        - {name: ce-sandbox, in: header, schema: {type: string}}
        - {name: ce-hold, in: header, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              anyOf:
                - $ref: "#/components/schemas/NewEvent"
                - {type: array, items: {$ref: "#/components/schemas/NewEvent"}}
                - {type: object, description: In binary mode; the fields of an event that the headers leave out.}
          application/x-ndjson: {schema: {type: string}}
          application/cloudevents+json: {schema: {type: object}}
          application/cloudevents-batch+json: {schema: {type: array, items: {type: object}}}
      responses:
        "200":
          description: The events are synced to the host's disk. With `--ack landed` they have landed, and 504 `not_landed` says that they may yet.
          content:
            application/json:
              schema: {oneOf: [{$ref: "#/components/schemas/Saved"}, {$ref: "#/components/schemas/SavedCounts"}]}
        default: {$ref: "#/components/responses/Error"}
    get:
      tags: [store]
      operationId: getEvents
      summary: Read the next page of the commit order.
      parameters:
        - {name: cursor, in: query, description: "Without it, the oldest retained event.", schema: {$ref: "#/components/schemas/Cursor"}}
        - {name: until, in: query, description: A cursor to stop at., schema: {$ref: "#/components/schemas/Cursor"}}
        - {$ref: "#/components/parameters/Level"}
        - {name: limit, in: query, description: "More than 100,000 counts as that.", schema: {type: integer, minimum: 1, default: 1000}}
        - {name: wait, in: query, description: "How long to wait for an event, a notice or a newer watermark.", schema: {$ref: "#/components/schemas/Duration"}}
        - {name: host, in: query, description: Only this host's events and notices., schema: {type: string, minLength: 1}}
        - {name: tenant, in: query, description: Only this tenant's events., schema: {type: string, minLength: 1}}
        - {name: sandbox, in: query, description: Only this sandbox's events., schema: {type: string, minLength: 1}}
        - {name: from, in: query, description: "Only events at or after this time. With no cursor, it is refused if retention has cut into the range.", schema: {$ref: "#/components/schemas/Time"}}
        - {name: to, in: query, description: Only events before this time. The page whose watermark reaches it is done., schema: {$ref: "#/components/schemas/Time"}}
        - {name: Accept-Encoding, in: header, description: "With `gzip`, the page is compressed.", schema: {type: string}}
      responses:
        "200":
          description: Every event before the watermark is on this page or an earlier one.
          content: {application/json: {schema: {$ref: "#/components/schemas/Page"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/holds:
    post:
      tags: [agent]
      operationId: takeHold
      summary: Get a time now for an event that is appended later.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                ttl: {$ref: "#/components/schemas/Duration"}
                tenant: {type: string, description: "With `--grants`, the hold first gets this tenant's grant, and keeps it."}
      responses:
        "200":
          description: The hold lasts for ttl, 30s by default and 5m at most. It is synced, and outlives a restart.
          content: {application/json: {schema: {$ref: "#/components/schemas/Hold"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      tags: [agent]
      operationId: listHolds
      summary: List the live holds.
      responses:
        "200":
          description: The oldest first.
          content:
            application/json:
              schema: {type: object, required: [holds], properties: {holds: {type: array, items: {$ref: "#/components/schemas/Hold"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/grants:
    post:
      tags: [agent]
      operationId: askForGrant
      summary: Get a tenant's grant ahead of its claim.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [tenant], properties: {tenant: {type: string}}}
      responses:
        "200":
          description: The host can take the tenant. If the store gives no grant within 2s, the reply is no_grant.
          content: {application/json: {schema: {$ref: "#/components/schemas/Grant"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      tags: [agent]
      operationId: listGrants
      summary: List the tenants that this host can take at once.
      responses:
        "200":
          description: By tenant.
          content:
            application/json:
              schema:
                type: object
                required: [all_tenants, grants]
                properties:
                  all_tenants: {type: boolean, description: "It takes any tenant, and holds them all while it is away."}
                  grants: {type: array, items: {$ref: "#/components/schemas/Grant"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/events/backfill:
    post:
      tags: [agent]
      operationId: backfillEvents
      summary: Save events whose times are by the journal's clock, with no wait for a grant.
      parameters:
        - {name: clock, in: query, schema: {type: string}, description: "That of an unchecked list of sandboxes, from whose `time` the events' are counted back."}
      requestBody: &someEvents
        required: true
        content:
          application/json: {schema: {type: array, items: {$ref: "#/components/schemas/NewEvent"}}}
      responses:
        "200":
          description: The events are synced to the host's disk.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Saved"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/events/check:
    post:
      tags: [agent]
      operationId: checkEvents
      summary: Give the refusal that an append would get for the events' ids, times, holds or level. Nothing is saved.
      requestBody: *someEvents
      responses:
        "204": {description: There is none.}
        default: {$ref: "#/components/responses/Error"}
  /v1/appends/{first}:
    parameters:
      - &firstEvent {name: first, in: path, required: true, schema: {type: string}, description: A hash of the first event of the input.}
    get:
      tags: [agent]
      operationId: listAppends
      summary: "For `plimsoll append`: list the unfinished runs that began with one event."
      responses:
        "200":
          description: Each run's record, by the run's name.
          content:
            application/json:
              schema: {type: object, required: [runs], properties: {runs: {type: object, additionalProperties: {type: string, format: byte}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/appends/{first}/{run}:
    parameters:
      - *firstEvent
      - {name: run, in: path, required: true, schema: {type: string}}
    put:
      tags: [agent]
      operationId: keepAppend
      summary: "For `plimsoll append`: keep a copy of a run's record, of up to 4 KiB."
      requestBody:
        required: true
        content:
          application/json: {schema: {type: object, required: [record], properties: {record: {type: string, format: byte}}}}
      responses:
        "204": {description: It is kept.}
        default: {$ref: "#/components/responses/Error"}
    delete:
      tags: [agent]
      operationId: forgetAppend
      summary: "For `plimsoll append`: forget a run that has finished."
      responses:
        "204": {description: It is forgotten.}
        default: {$ref: "#/components/responses/Error"}
  /v1/events/lookup:
    post:
      tags: [agent]
      operationId: lookUpEvents
      summary: Ask about up to 1,000 events that each have an id and a time. Nothing is saved.
      requestBody: *someEvents
      responses:
        "200":
          description: In the order given.
          content:
            application/json:
              schema:
                type: object
                required: [found]
                properties:
                  found:
                    type: array
                    items:
                      type: object
                      required: [known, too_old, time]
                      properties:
                        known: {type: boolean, description: An event with its id is saved.}
                        too_old: {type: boolean, description: "None is, and it would be refused for its age."}
                        time: {$ref: "#/components/schemas/Time"}
                        moved_to: {$ref: "#/components/schemas/Time"}
                        before_boot: {type: boolean, description: "Only while the clock is unchecked: `time` is by a clock from before the boot."}
                        state: {type: string, enum: [running, stopped], description: "Its sandbox's. Absent if the journal cannot tell."}
                        ended: {$ref: "#/components/schemas/Time"}
        default: {$ref: "#/components/responses/Error"}
  /v1/sandboxes:
    get:
      tags: [agent]
      operationId: listSandboxes
      summary: List the sandboxes whose last event on this host is not a hibernate or a reap.
      responses:
        "200":
          description: By tenant, then name.
          content:
            application/json:
              schema:
                type: object
                required: [sandboxes]
                properties:
                  sandboxes: {type: array, items: {$ref: "#/components/schemas/Sandbox"}}
                  last_alive: {$ref: "#/components/schemas/Time"}
                  time: {$ref: "#/components/schemas/Time"}
                  down: {$ref: "#/components/schemas/Time"}
                  up: {$ref: "#/components/schemas/Time"}
                  earlier:
                    type: array
                    description: The reboots before that, oldest first.
                    items: {type: object, required: [down, up], properties: {down: {$ref: "#/components/schemas/Time"}, up: {$ref: "#/components/schemas/Time"}}}
                  overtaken:
                    type: array
                    description: Each sandbox's last renew, if that is later than a stop which was saved after it, and than all since.
                    items:
                      type: object
                      required: [tenant, sandbox, since, time, lease_ms]
                      properties:
                        tenant: {type: string}
                        sandbox: {type: string}
                        before_boot: {type: boolean, description: "Only while the clock is unchecked: its times are by a clock from before the boot."}
                        since: {$ref: "#/components/schemas/Time"}
                        time: {$ref: "#/components/schemas/Time"}
                        lease_ms: {type: integer, format: int64}
                  last_event_time: {$ref: "#/components/schemas/Time"}
                  boot: {type: string, description: "Names the stretch in which the host is running now."}
                  breaks:
                    type: array
                    description: The reboots, suspensions and steps forward of the clock that ended earlier stretches, oldest first.
                    items:
                      type: object
                      required: [down, up]
                      properties:
                        down: {$ref: "#/components/schemas/Time"}
                        up: {$ref: "#/components/schemas/Time"}
                        rebooted: {type: boolean}
                        shown: {$ref: "#/components/schemas/Time"}
                        at: {type: object, description: "The `boot_id` and `elapsed_ns` at `down`, when the wall clock showed `shown`."}
                        resumed: {$ref: "#/components/schemas/Time"}
                        resumed_at: {type: object, description: "The same at `up`, when the wall clock showed `resumed`."}
                  level: {type: integer, description: "The cell's, as far as this host has learned it."}
                  max_late_ms: {type: integer, format: int64}
                  clock: {type: string, description: "Names the clock while it is unchecked, for a backfill."}
                  unchecked: {type: boolean, description: "The clock has not been checked since the boot."}
                  behind: {type: boolean, description: "The journal is a copy, and has yet to learn what its original went on to save."}
                  incomplete: {type: boolean, description: "Some were once left out: a full table forgot lapsed ones, or the file that lists them was lost or out of date. Or a start could not read some events, so one may be missing, or be listed though it has stopped. Or the journal is a copy, and leaves out some that its original may be running."}
        default: {$ref: "#/components/responses/Error"}
  /v1/trackers/{token}:
    parameters: &trackerToken
      - {name: token, in: path, required: true, schema: {type: string, pattern: "^[!-~]{1,128}$"}, description: "Random, and made once by each daemon process."}
      - {name: name, in: query, schema: {type: string, maxLength: 64}, description: "Lets trackers share the agent. Each name has its own sandboxes."}
    put:
      tags: [agent]
      operationId: startTracker
      summary: Start or resume a tracker, and fence any other of its name. With the running tracker's token, add to its history.
      parameters: &unnamedStops
        - {name: Plimsoll-Unnamed, in: header, description: "The stops, counted from 1 among the request's changes and with commas between, that are dated after a list of running sandboxes which left theirs out. They do not show that it ran.", schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [running]
              properties:
                history: {type: array, items: {$ref: "#/components/schemas/Change"}}
                running: {type: array, items: {$ref: "#/components/schemas/Name"}, description: "The sandboxes that run. The last part ends all that no part has named."}
                lease_ms: {type: integer, minimum: 300, maximum: 2147483647, default: 30000}
                part: {type: integer, minimum: 1, description: "A part after the first gets 404 if the agent has restarted since."}
                more: {type: boolean, description: "Another part follows, so no listed sandbox is ended yet."}
                renew: {type: boolean, default: true, description: "With false, this request renews nothing."}
                resume: {type: boolean, description: "An earlier start of this token succeeded. A name that is unknown is then logged and listed as stopped, and fails nothing."}
                seq: {type: integer, format: int64, description: Has no effect here.}
      responses: &trackerReplies
        "200":
          description: All of the request is synced to the host's disk.
          content:
            application/json:
              schema:
                type: object
                required: [stopped]
                properties:
                  stopped: {type: array, maxItems: 2000, items: {$ref: "#/components/schemas/Name"}, description: "The request's sandboxes that do not run, which the daemon may forget."}
                  outdated: {type: array, items: {type: integer}, description: "The changes, counted from 1, that were old ones given again. Keep them out of the next history."}
                  boot_id: {type: string, description: "The boot id of the agent's kernel, in the reply to a PUT. A client that has the same boot id may give uptimes."}
                  max_late_ms: {type: integer, format: int64, description: "The agent's `--max-late`, in the reply to a PUT."}
                  ignored: {type: boolean, description: "An alive request was older than another request, or a repeat."}
        default: {$ref: "#/components/responses/Error"}
  /v1/trackers/{token}/changes:
    parameters: *trackerToken
    post:
      tags: [agent]
      operationId: recordChanges
      summary: Save changes. Sending one again is harmless.
      parameters: *unnamedStops
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [seq]
              properties:
                seq: &trackerSeq {type: integer, format: int64, minimum: 0, description: Rises with each request of either kind.}
                changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
      responses: *trackerReplies
  /v1/trackers/{token}/alive:
    parameters: *trackerToken
    post:
      tags: [agent]
      operationId: reportAlive
      summary: Renew some sandboxes and doubt others, 1,000 in all.
      parameters:
        - {name: Plimsoll-Missing, in: header, description: "`dated` says that a request with `missing` names has a `time` from after the asking.", schema: {type: string, enum: [dated]}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [seq, time]
              properties:
                seq: *trackerSeq
                time: {$ref: "#/components/schemas/Time"}
                uptime: {$ref: "#/components/schemas/Change/properties/uptime"}
                alive: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Name"}}
                missing: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Name"}}
      responses: *trackerReplies
  /v1/holds/{hold}:
    delete:
      tags: [agent]
      operationId: releaseHold
      summary: End a hold without an event.
      parameters: [{name: hold, in: path, required: true, schema: {type: string}}]
      responses: &done
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /v1/watermark:
    get:
      tags: [store]
      operationId: getWatermark
      summary: Get the cell's watermark, and who holds it back.
      parameters:
        - {name: tenant, in: query, description: "Get this tenant's watermark, and only the producers that hold it.", schema: {type: string, minLength: 1}}
      responses:
        "200":
          description: Every event before the watermark lies before the cursor.
          content: {application/json: {schema: {$ref: "#/components/schemas/Watermark"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/holders:
    get:
      tags: [store]
      operationId: getHolders
      summary: Get who holds the watermark back, even while a recovered cell serves no reads.
      responses:
        "200":
          description: Those fields of the watermark's reply.
          content:
            application/json:
              schema:
                type: object
                required: [held_by, cell_clock]
                properties:
                  held_by: {$ref: "#/components/schemas/HeldBy"}
                  cell_clock: {$ref: "#/components/schemas/Time"}
                  frontier: {$ref: "#/components/schemas/Time"}
        default: {$ref: "#/components/responses/Error"}
  /v1/windows:
    get:
      tags: [store]
      operationId: listWindows
      summary: List the windows that have events, losses or drops.
      parameters:
        - {name: from, in: query, description: "Only windows that end after this time. Without it, the oldest whose seal is retained.", schema: {$ref: "#/components/schemas/Time"}}
        - {name: to, in: query, description: Only windows that start before this time., schema: {$ref: "#/components/schemas/Time"}}
        - {name: limit, in: query, description: "More than 10,000 counts as that.", schema: {type: integer, minimum: 1, default: 1000}}
      responses:
        "200":
          description: In order, so the sealed ones come first.
          content:
            application/json:
              schema:
                type: object
                required: [windows, watermark]
                properties:
                  windows: {type: array, items: {$ref: "#/components/schemas/Manifest"}}
                  watermark: {$ref: "#/components/schemas/Time"}
                  resealed: {type: string, format: date-time, description: "If present, the start of the first window in the page's range that was sealed again after a recovery. It may be empty, and so not listed."}
                  next: {type: string, format: date-time, description: "If present, the `from` with which to ask for the rest."}
        default: {$ref: "#/components/responses/Error"}
  /v1/windows/{start}:
    get:
      tags: [store]
      operationId: getWindow
      summary: Get a window's manifest.
      parameters:
        - {name: start, in: path, required: true, schema: {$ref: "#/components/schemas/Time"}}
        - {name: resealed, in: query, description: Accept a window that a recovered cell has sealed again., schema: {type: boolean}}
      responses:
        "200":
          description: Once sealed, it changes only after a recovery of the cell.
          content: {application/json: {schema: {$ref: "#/components/schemas/Manifest"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/readers:
    get:
      tags: [store]
      operationId: listReaders
      summary: List the registered readers.
      responses:
        "200":
          description: By name.
          content:
            application/json:
              schema: {type: object, required: [readers], properties: {readers: {type: array, items: {$ref: "#/components/schemas/Reader"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/readers/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    put:
      tags: [store]
      operationId: registerReader
      summary: Have retention keep everything after a cursor.
      parameters: [{$ref: "#/components/parameters/Level"}, {$ref: "#/components/parameters/Owner"}]
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {cursor: {$ref: "#/components/schemas/Cursor"}, closed_through: {$ref: "#/components/schemas/Time"}}}
      responses:
        "200":
          description: The position is committed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Reader"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      tags: [store]
      operationId: unregisterReader
      summary: Stop retention from waiting for a reader.
      parameters: [{$ref: "#/components/parameters/Owner"}]
      responses: *done
  /v1/readers/{name}/dropped:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    put:
      tags: [store]
      operationId: markDropped
      summary: Have a cell whose hosts have all left refuse new ones, as this biller will bill it no more.
      responses: *done
  /v1/readers/{name}/progress:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    put:
      tags: [store]
      operationId: reportProgress
      summary: For 3 s, have the backlogs of passed hosts land only as this registered reader has room for them.
      parameters:
        - {$ref: "#/components/parameters/Level"}
        - {$ref: "#/components/parameters/Owner"}
        - {name: room, in: query, description: How many events of those backlogs may lie beyond the cursor. The default is 1048576., schema: {type: integer, minimum: 0}}
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [cursor], properties: {cursor: {$ref: "#/components/schemas/Cursor"}}}
      responses:
        "200":
          description: What those hosts have yet to land, as Go's cell.PassedBacklog.
          content: {application/json: {schema: {type: object, required: [events, turn, waits, used]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/databases:
    post:
      tags: [store]
      operationId: witnessDatabase
      summary: What billing databases have told the cell. The biller compares that with its own, and adds to it. It needs the role biller or operator.
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {database: {type: object}, window: {$ref: "#/components/schemas/Time"}}}
      responses:
        "200":
          description: What the cell knew before the request, as Go's cell.Testimony.
          content: {application/json: {schema: {type: object, required: [level, databases, readers]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cell/upgrade:
    post:
      tags: [store]
      operationId: upgradeCell
      summary: Raise the cell's level for good, once every replica and registered reader has stated it.
      responses:
        "200":
          description: The level is committed.
          content: {application/json: {schema: {type: object, required: [from, level], properties: {from: {type: integer}, level: {type: integer}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cell/dropped:
    delete:
      tags: [store]
      operationId: reopenCell
      summary: Let hosts enrol in a cell that a biller has dropped.
      responses: *done
  /v1/names:
    post:
      tags: [store]
      operationId: nameEvents
      summary: What landed events are called. The biller keeps this for `cell recover --bills`.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                life: {type: string, description: "Of the cursors with which the events were read, in decimal."}
                events:
                  type: array
                  items:
                    type: object
                    properties:
                      host: {type: string}
                      epoch: {type: integer}
                      ends: {type: array, items: {type: integer}, description: "Ranges in order, each as the seq before its first event and the seq of its last."}
      responses:
        "200":
          description: An opaque set of names, and the host of each run in it.
          content: {application/json: {schema: {type: object, required: [names], properties: {names: {type: string, format: byte}, hosts: {type: object, additionalProperties: {type: string}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts:
    get:
      tags: [store]
      operationId: listHosts
      summary: List the epochs of hosts, by name and epoch. With no parameter, all of them.
      parameters:
        - {name: host, in: query, description: Only this host., schema: {type: string}}
        - {name: prefix, in: query, description: Only hosts whose names start with this., schema: {type: string}}
        - {name: state, in: query, description: "Only these states, with commas between: live, fenced, retired, lost, dropped.", schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000}}
        - {name: after, in: query, description: The last reply's `next`., schema: {type: string}}
      responses:
        "200":
          description: Those that have left are included.
          content:
            application/json:
              schema:
                type: object
                required: [hosts]
                properties:
                  hosts: {type: array, items: {$ref: "#/components/schemas/Host"}}
                  next: {type: string, description: Absent on the last page.}
                  counts:
                    type: object
                    description: Of the whole cell. It comes with `prefix`, `state`, `limit` or `after`.
                    required: [live, fenced, retired, lost]
                    properties: {live: {type: integer}, fenced: {type: integer}, retired: {type: integer}, lost: {type: integer}, dropped: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
  /v1/hosts/{host}/{epoch}/fence:
    parameters: &producer
      - {name: host, in: path, required: true, schema: {type: string}}
      - {name: epoch, in: path, required: true, schema: {type: integer}}
    post:
      tags: [store]
      operationId: fenceHost
      summary: Have a producer seal and land its journal. For operators.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                if_idle: {type: boolean, description: "Refuse with `conflict` while the host, if it is connected, has sandboxes running. Otherwise its journal seals only once it is idle, unless a later fence leaves this out."}
      responses: *done
  /v1/hosts/{host}/{epoch}/lost:
    parameters: *producer
    post:
      tags: [store]
      operationId: declareLost
      summary: Give up a destroyed disk. For operators.
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [reason], properties: {reason: {type: string}}}}}
      responses: *done
  /v1/replicas:
    get:
      tags: [store]
      operationId: listReplicas
      summary: Get what each replica says of itself. It needs no leader.
      responses:
        "200":
          description: One that does not answer has the role unreachable, and the cause in detail.
          content:
            application/json:
              schema: {type: object, required: [replicas], properties: {replicas: {type: array, items: {$ref: "#/components/schemas/ReplicaStatus"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      tags: [agent, store]
      operationId: getStatus
      summary: Get this server's own state.
      responses:
        "200":
          description: An agent's or a replica's.
          content:
            application/json:
              schema: {oneOf: [{$ref: "#/components/schemas/AgentStatus"}, {$ref: "#/components/schemas/ReplicaStatus"}]}
  /v1/bills:
    get:
      tags: [biller]
      operationId: getBills
      summary: Read the next page of closed bills. Charge each row's id once.
      parameters:
        - {name: cursor, in: query, description: "That of the last page. Without it, the first row.", schema: {type: string}}
        - {name: limit, in: query, description: "The most rows, and the most windows. More than 50,000 counts as that.", schema: {type: integer, minimum: 1, default: 10000}}
        - {name: wait, in: query, description: "How long to wait for a row or a window, up to 5m.", schema: {$ref: "#/components/schemas/Duration"}}
      responses:
        "200":
          description: After a database failover, rows may repeat under their ids. 410 `cursor_diverged` says that rows before the cursor may have changed.
          content: {application/json: {schema: {$ref: "#/components/schemas/BillsPage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/usage:
    get:
      tags: [biller]
      operationId: getUsage
      summary: Read what a tenant has used, up to about the present.
      parameters:
        - {name: tenant, in: query, required: true, schema: {type: string}}
        - {name: from, in: query, description: "The end of a window. Without it, the range begins at `closed_through`.", schema: {$ref: "#/components/schemas/Time"}}
        - {name: to, in: query, description: "The end of a window. Without it, the range ends at `as_of`.", schema: {$ref: "#/components/schemas/Time"}}
        - {name: by, in: query, description: "Adds `windows`, or a page of `sandboxes`.", schema: {type: string, enum: [window, sandbox]}}
        - {name: cursor, in: query, description: That of the last page of sandboxes., schema: {type: string}}
        - {name: limit, in: query, description: "The most sandboxes. More than 10,000 counts as that.", schema: {type: integer, minimum: 1}}
      responses:
        "200":
          description: "`closed` is final and `open` is an estimate. They meet exactly at `closed_through`."
          content: {application/json: {schema: {$ref: "#/components/schemas/Usage"}}}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      tags: [agent, store]
      operationId: getHealth
      responses: {"200": {description: The process is up.}}
  /readyz:
    get:
      tags: [agent, store]
      operationId: getReadiness
      responses:
        "200": {description: It can do its job.}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      tags: [agent, store]
      operationId: getMetrics
      responses: {"200": {description: Prometheus metrics., content: {text/plain: {schema: {type: string}}}}}
components:
  parameters:
    Level: {name: level, in: query, description: The highest level of a cell that the reader understands., schema: {type: integer, minimum: 1, default: 1}}
    Owner: {name: owner, in: query, description: The database or archive that the position belongs to., schema: {type: string, maxLength: 64}}
  responses:
    Error:
      description: A refusal. 503 means try again, here or on another replica.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error:
                type: object
                required: [code, message]
                properties:
                  message: {type: string}
                  code:
                    type: string
                    enum: [invalid, bad_cursor, forbidden, not_found, conflict, id_conflict, taken, cursor_expired, cursor_diverged, resealed,
                      sealed, too_large, bad_encoding, internal, unavailable, not_enrolled, journal_full, no_grant, level, fenced, not_landed]
                  events: {type: array, maxItems: 1000, items: {type: integer}, description: "With no_grant, those that lack one, counted from 1."}
                  changes: {type: array, maxItems: 2000, items: {type: integer}, description: "The changes of a tracker's request that were refused, counted from 1."}
                  tenants: {type: array, maxItems: 1000, items: {type: string}, description: "With no_grant, those whose grants did not come."}
  schemas:
    Time: {type: string, format: date-time, description: RFC 3339. Replies are in UTC with six decimals.}
    Duration: {type: string, example: 30s}
    Cursor: {type: string, description: An opaque position in one cell's commit order.}
    Type: {type: string, enum: [claim, renew, hibernate, wake, adopt, reap, usage, note]}
    Reason: {type: string, enum: [healthy, unreachable, backlog, hold, clock, fenced, forked, damaged]}
    Cause:
      type: string
      description: Finer than the reason, and decides the remedy. The runbook lists them, and later releases may add more.
    Labels: {type: object, maxProperties: 256, additionalProperties: {type: string}}
    Values:
      type: object
      maxProperties: 256
      description: 64-bit integers. Replies give those beyond ±(2^53 − 1) as strings.
      additionalProperties: {oneOf: [{type: integer, format: int64}, {type: string, pattern: "^-?[0-9]+$"}]}
    Sizes:
      type: object
      maxProperties: 8
      description: Amounts that billing multiplies by running time. They replace the sandbox's earlier sizes whole. A name has 1 to 64 bytes.
      additionalProperties: {oneOf: [{type: integer, format: int64, minimum: 0}, {type: string, pattern: "^[0-9]+$"}]}
    Dimensions:
      type: object
      maxProperties: 8
      description: Strings to bill by. On a take or renew they replace the sandbox's earlier dimensions whole. A name or string has at most 64 bytes.
      additionalProperties: {type: string, maxLength: 64}
    ChangeDigits: {type: string, pattern: "^[0-9a-f]{12}$", description: "Names the change, on a tracker's take, resize or stop and on the note heard."}
    NoteKind: {type: string, enum: [heard, sign, missing], description: On the type note only.}
    NewEvent:
      type: object
      additionalProperties: false
      description: Every type but usage also requires a sandbox.
      required: [type, tenant]
      properties:
        id: {type: string, description: Makes a retry safe.}
        type: {$ref: "#/components/schemas/Type"}
        tenant: {type: string, minLength: 1}
        sandbox: {type: string, minLength: 1}
        time: {$ref: "#/components/schemas/Time"}
        uptime:
          type: object
          description: The kernel's boot id and boot-time clock, read together with `time`.
          additionalProperties: false
          properties: {boot_id: {type: string}, elapsed_ns: {type: integer, format: int64}}
        hold: {type: string}
        values: {$ref: "#/components/schemas/Values"}
        labels: {$ref: "#/components/schemas/Labels"}
        sizes: {$ref: "#/components/schemas/Sizes"}
        dimensions: {$ref: "#/components/schemas/Dimensions"}
        boot: {type: string, maxLength: 0, description: "Marks a tracker's event. The journal fills it in."}
        tracker: {type: string, maxLength: 64, description: "That tracker's name. It needs level 3."}
        change: {$ref: "#/components/schemas/ChangeDigits"}
        note: {$ref: "#/components/schemas/NoteKind"}
    Saved:
      type: object
      required: [saved]
      properties:
        saved:
          type: array
          items:
            type: object
            required: [epoch, seq, time, moved, duplicate]
            properties:
              epoch: {type: integer}
              seq: {type: integer, format: int64}
              time: {$ref: "#/components/schemas/Time"}
              moved: {type: boolean}
              duplicate: {type: boolean}
    Event:
      type: object
      description: Only the type usage can lack a sandbox.
      required: [host, epoch, seq, type, tenant, time]
      properties:
        host: {type: string}
        epoch: {type: integer}
        seq: {type: integer, format: int64}
        id: {type: string}
        type: {$ref: "#/components/schemas/Type"}
        tenant: {type: string}
        sandbox: {type: string}
        time: {$ref: "#/components/schemas/Time"}
        reported_time: {$ref: "#/components/schemas/Time"}
        clock_fault: {type: boolean}
        guessed: {type: boolean, description: "The event's time rests on an estimate of its clock's error, or another clock can have given that time. It needs level 2."}
        down: {$ref: "#/components/schemas/Time"}
        tracker: {type: string}
        values: {$ref: "#/components/schemas/Values"}
        labels: {$ref: "#/components/schemas/Labels"}
        sizes: {$ref: "#/components/schemas/Sizes"}
        dimensions: {$ref: "#/components/schemas/Dimensions"}
        boot: {type: string, maxLength: 8, description: "On a tracker's events. Empty for a time that the journal did not watch."}
        change: {$ref: "#/components/schemas/ChangeDigits"}
        note: {$ref: "#/components/schemas/NoteKind"}
    Notice:
      type: object
      required: [kind, host, epoch]
      properties:
        kind: {type: string, enum: [enrolled, fenced, retired, lost, dropped]}
        host: {type: string}
        epoch: {type: integer}
        loss: {$ref: "#/components/schemas/Loss"}
        drop: {$ref: "#/components/schemas/Drop"}
        by: {type: string, description: "Who fenced it, and any reason that they gave."}
    Page:
      type: object
      required: [events, notices, cursor, watermark]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        notices: {type: array, items: {$ref: "#/components/schemas/Notice"}}
        cursor: {$ref: "#/components/schemas/Cursor"}
        watermark: {$ref: "#/components/schemas/Time"}
        level: {type: integer, description: "The cell's level at the cursor, at which all of the page's events landed."}
        done: {type: boolean, description: "The page reaches `until`, or its watermark reaches `to`."}
        early:
          type: object
          description: Which tenants are final at the cursor in unsealed windows. The counts and losses are of all such windows behind the frontier.
          required: [frontier, held_tenants, events, moved, digest, losses]
          properties:
            frontier: {$ref: "#/components/schemas/Time"}
            held_tenants:
              type: object
              description: The watermark of each tenant that is behind the frontier.
              additionalProperties: {$ref: "#/components/schemas/Time"}
            events: {type: integer, format: int64}
            moved: {type: integer, format: int64}
            digest: {type: string, pattern: "^[0-9a-f]{16}$"}
            losses: {type: array, items: {$ref: "#/components/schemas/Loss"}}
            drops: {type: array, items: {$ref: "#/components/schemas/Drop"}}
    Watermark:
      type: object
      required: [watermark, cursor, held_by]
      properties:
        watermark: {$ref: "#/components/schemas/Time"}
        cutoff: {$ref: "#/components/schemas/Time"}
        passed: {type: integer, description: "Counts the producers that the cutoff has gone on without. Both are absent unless it is ahead of the watermark."}
        cursor: {$ref: "#/components/schemas/Cursor"}
        cell_clock: {$ref: "#/components/schemas/Time"}
        backlog_events: {type: integer, format: int64}
        seconds_left: {type: number}
        held_by: {$ref: "#/components/schemas/HeldBy"}
        troubles:
          type: array
          description: Faults of the cell's clocks, which no producer need show.
          items:
            type: object
            required: [cause, detail, remedy]
            properties:
              cause: {$ref: "#/components/schemas/Cause"}
              detail: {type: string}
              remedy: {type: string}
    HeldBy:
      type: array
      description: The producers furthest behind, lowest bound first.
      items:
        type: object
        required: [host, epoch, bound, reason]
        properties:
          host: {type: string}
          epoch: {type: integer}
          bound: {$ref: "#/components/schemas/Time"}
          reason: {$ref: "#/components/schemas/Reason"}
          cause: {$ref: "#/components/schemas/Cause"}
          since: {$ref: "#/components/schemas/Time"}
          detail: {type: string}
          backlog_events: {type: integer, format: int64}
          seconds_left: {type: number}
          remedy: {type: string}
          passed: {type: boolean, description: The cutoff has gone on without it.}
          tenants:
            type: object
            description: In /v1/holders, the tenants that wait for a producer that is not healthy and holds only some.
            required: [count, names]
            properties:
              count: {type: integer}
              names: {type: array, maxItems: 100, items: {type: string}}
    Loss:
      type: object
      required: [host, epoch, landed_seq, from, to, by, reason]
      properties:
        host: {type: string}
        epoch: {type: integer}
        landed_seq: {type: integer, format: int64}
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
        by: {type: string}
        reason: {type: string}
    Drop:
      type: object
      description: A silent host with `--ack landed` was removed. It had confirmed no event after landed_seq, so this is no loss.
      required: [host, epoch, landed_seq, from, to]
      properties:
        host: {type: string}
        epoch: {type: integer}
        landed_seq: {type: integer, format: int64}
        from: {$ref: "#/components/schemas/Time"}
        to: {$ref: "#/components/schemas/Time"}
    Sum:
      description: An exact integer. Beyond ±(2^53 − 1) it is a decimal string.
      oneOf: [{type: integer, format: int64}, {type: string, pattern: "^-?[0-9]+$"}]
    Amounts:
      type: object
      required: [running_us, vcpu_milli_us, memory_mib_us, values, sizes_us]
      properties:
        running_us: {$ref: "#/components/schemas/Sum"}
        vcpu_milli_us: {$ref: "#/components/schemas/Sum"}
        memory_mib_us: {$ref: "#/components/schemas/Sum"}
        values: {type: object, additionalProperties: {$ref: "#/components/schemas/Sum"}}
        sizes_us: {type: object, additionalProperties: {$ref: "#/components/schemas/Sum"}}
    BillLine:
      allOf:
        - {$ref: "#/components/schemas/Amounts"}
        - {type: object, required: [dimensions], properties: {dimensions: {type: object, additionalProperties: {type: string}}}}
    BillRow:
      description: One part of a tenant's row. Its amounts are the sum of its own lines.
      allOf:
        - {$ref: "#/components/schemas/Amounts"}
        - type: object
          required: [id, window_start, window_end, tenant, part, parts, events, lines]
          properties:
            id: {type: string, maxLength: 64, description: "It depends only on the page's `id_prefix`, the window, the tenant and the part."}
            window_start: {$ref: "#/components/schemas/Time"}
            window_end: {$ref: "#/components/schemas/Time"}
            tenant: {type: string}
            part: {type: integer, minimum: 0}
            parts: {type: integer, minimum: 1}
            events: {type: integer, format: int64, description: Part 0 counts them all.}
            lines: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/BillLine"}}
    UsageTotal:
      allOf:
        - {$ref: "#/components/schemas/Amounts"}
        - type: object
          required: [events, lines]
          properties:
            events: {type: integer, format: int64}
            lines: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/BillLine"}}
            lines_omitted: {type: boolean, description: "There are too many lines, so `lines` is empty."}
    Usage:
      type: object
      required: [tenant, as_of, closed, open, held_by]
      properties:
        tenant: {type: string}
        as_of: {$ref: "#/components/schemas/Time"}
        closed_through: {$ref: "#/components/schemas/Time"}
        closed: {$ref: "#/components/schemas/UsageTotal"}
        open: {$ref: "#/components/schemas/UsageTotal"}
        held_by:
          type: array
          maxItems: 100
          description: The hosts that are not keeping up, and may have more of the tenant's events.
          items:
            type: object
            required: [cell, host, epoch, bound, reason]
            properties:
              cell: {type: string}
              host: {type: string}
              epoch: {type: integer}
              bound: {$ref: "#/components/schemas/Time"}
              reason: {$ref: "#/components/schemas/Reason"}
        complete_through: {$ref: "#/components/schemas/Time", description: "How far the bills are proven. It is `closed_through`, unless hosts were passed."}
        passed: {type: array, maxItems: 100, description: The hosts that the last window was closed without., items: {$ref: "#/components/schemas/PassedHost"}}
        silent_cells: {type: array, items: {type: string}, description: The cells that do not answer.}
        losses: {type: array, maxItems: 100, description: The declared losses that touch the range., items: {allOf: [{$ref: "#/components/schemas/OfCell"}, {$ref: "#/components/schemas/Loss"}]}}
        drops: {type: array, maxItems: 100, description: The drops that touch its windows., items: {allOf: [{$ref: "#/components/schemas/OfCell"}, {$ref: "#/components/schemas/Drop"}]}}
        unresolved: {type: integer, description: The corrections that may be owed for its closed windows.}
        left_out_before: {$ref: "#/components/schemas/Time"}
        windows:
          type: array
          items:
            allOf:
              - {$ref: "#/components/schemas/Amounts"}
              - type: object
                required: [window_start, window_end, closed, events]
                properties:
                  window_start: {$ref: "#/components/schemas/Time"}
                  window_end: {$ref: "#/components/schemas/Time"}
                  closed: {type: boolean}
                  events: {type: integer, format: int64}
        sandboxes:
          type: array
          items:
            allOf:
              - {$ref: "#/components/schemas/Amounts"}
              - {type: object, required: [sandbox], properties: {sandbox: {type: string}}}
        sandboxes_as_of: {$ref: "#/components/schemas/Time"}
        cursor: {type: string, description: Asks for the next page of sandboxes. The last page has none.}
    OfCell: {type: object, required: [cell], properties: {cell: {type: string}}}
    BillWindow:
      type: object
      required: [window_start, window_end, events, moved, digest, losses, drops, unresolved, adjustments, lapsed, ignored, unsized, closed_at, complete_through, passed]
      properties:
        window_start: {$ref: "#/components/schemas/Time"}
        window_end: {$ref: "#/components/schemas/Time"}
        events: {type: integer, format: int64}
        moved: {type: integer, format: int64}
        digest: {type: string, pattern: "^[0-9a-f]{16}$"}
        losses: {type: array, items: {allOf: [{$ref: "#/components/schemas/OfCell"}, {$ref: "#/components/schemas/Loss"}]}}
        drops: {type: array, items: {allOf: [{$ref: "#/components/schemas/OfCell"}, {$ref: "#/components/schemas/Drop"}]}}
        unresolved: {type: integer, description: "Corrections that may be owed, and could not be worked out."}
        adjustments: {type: integer}
        lapsed: {type: integer}
        ignored: {type: integer}
        unsized: {type: integer}
        closed_at: {$ref: "#/components/schemas/Time"}
        complete_through: {$ref: "#/components/schemas/Time", description: "Every event before it is in this window's rows or earlier ones. It is `window_end`, unless hosts were passed."}
        passed: {type: array, maxItems: 1000, description: The hosts that the window was closed without., items: {$ref: "#/components/schemas/PassedHost"}}
        passed_omitted: {type: integer, description: How many more there are.}
    PassedHost:
      type: object
      description: It may have events after `landed_seq`, with times from `bound` on.
      required: [cell, host, epoch, bound, landed_seq]
      properties:
        cell: {type: string}
        host: {type: string}
        epoch: {type: integer, format: int64}
        bound: {$ref: "#/components/schemas/Time"}
        landed_seq: {type: integer, format: int64}
    BillsPage:
      type: object
      required: [rows, windows, cursor, more, behind]
      properties:
        rows: {type: array, items: {$ref: "#/components/schemas/BillRow"}}
        windows: {type: array, items: {$ref: "#/components/schemas/BillWindow"}, description: All their rows are on this page or an earlier one.}
        cursor: {type: string}
        more: {type: boolean, description: The next page is ready.}
        behind: {type: boolean, description: "The page is empty because the database is behind the cursor, as after a failover."}
        id_prefix: {type: string, description: "Begins each row's id. Absent for cells that had hosts below level 3."}
        setbacks:
          type: array
          description: Each time that the database went back, oldest first. It had closed the windows from `from` to `through`.
          items:
            type: object
            required: [through, heard_at, noticed_at]
            properties:
              from: {$ref: "#/components/schemas/Time"}
              through: {$ref: "#/components/schemas/Time"}
              heard_at: {$ref: "#/components/schemas/Time"}
              noticed_at: {$ref: "#/components/schemas/Time"}
              unproven: {type: boolean, description: A recovered cell cannot say whether the database went back.}
    Manifest:
      type: object
      required: [start, end, sealed, events, moved, digest, losses, from_cursor, to_cursor]
      properties:
        start: {$ref: "#/components/schemas/Time"}
        end: {$ref: "#/components/schemas/Time"}
        sealed: {type: boolean}
        resealed: {type: boolean}
        events: {type: integer, format: int64}
        moved: {type: integer, format: int64}
        digest: {type: string, pattern: "^[0-9a-f]{16}$"}
        losses: {type: array, items: {$ref: "#/components/schemas/Loss"}}
        drops: {type: array, description: Absent if there are none., items: {$ref: "#/components/schemas/Drop"}}
        from_cursor: {$ref: "#/components/schemas/Cursor"}
        to_cursor: {$ref: "#/components/schemas/Cursor"}
        held_tenants:
          type: array
          description: Present on an unsealed window behind the frontier. No other tenant gets an event in it after to_cursor.
          items: {type: string}
    Reader:
      type: object
      required: [name, cursor]
      properties:
        name: {type: string}
        cursor: {$ref: "#/components/schemas/Cursor"}
        owner: {type: string, description: The database or archive that the position belongs to.}
        level: {type: integer, description: "In the list: the level that the reader stated."}
        closed_through: {$ref: "#/components/schemas/Time"}
        cursor_time: {$ref: "#/components/schemas/Time"}
        behind_seconds: {type: number, description: "In the list: how far the watermark is past the end of the window that the cursor is in."}
        said_at: {$ref: "#/components/schemas/Time"}
        running: {type: boolean, description: "In the list: it has registered in the last 10 s."}
        pins_retention: {type: boolean, description: "In the list: entries are kept only because it is behind."}
    Host:
      type: object
      required: [host, epoch, state, landed_seq, bound, connected]
      properties:
        host: {type: string}
        epoch: {type: integer}
        state: {type: string, enum: [live, fenced, retired, lost, dropped]}
        landed_seq: {type: integer, format: int64}
        bound: {$ref: "#/components/schemas/Time"}
        connected: {type: boolean}
        reason: {$ref: "#/components/schemas/Reason"}
        cause: {$ref: "#/components/schemas/Cause"}
        host_up: {type: boolean, description: "An agent of the host is in touch, under any epoch, even if it is turned away."}
        agent_version: {type: string, description: The release that a connected host runs.}
        journal: {type: string, description: "A digest of the id under which its journal enrolled. Only when one host is asked for, and until it has left."}
        branch_of: {type: integer, description: The epoch from which its journal went on.}
        closed: {type: boolean, description: Its journal has left it with no seal.}
        left_out: {type: integer, description: "Events of branch_of that were billed before a recovery, and cannot land again. Only when one host is asked for."}
        detail: {type: string, description: Only when one host is asked for.}
        remedy: {type: string, description: Only when one host is asked for.}
    Name:
      type: object
      additionalProperties: false
      required: [tenant, sandbox]
      properties:
        tenant: {type: string, minLength: 1}
        sandbox: {type: string, minLength: 1}
    Change:
      type: object
      additionalProperties: false
      required: [tenant, sandbox, step, at]
      properties:
        tenant: {type: string, minLength: 1}
        sandbox: {type: string, minLength: 1}
        step: {type: string, enum: [start, adopt, wake, resize, meter, hibernate, end]}
        at: {$ref: "#/components/schemas/Time"}
        vcpu_milli: {type: integer, format: int64, minimum: 0}
        memory_mib: {type: integer, format: int64, minimum: 0}
        sizes: {type: object, maxProperties: 8, additionalProperties: {type: integer, format: int64, minimum: 0}}
        dimensions: {type: object, maxProperties: 8, additionalProperties: {type: string}}
        meters: {$ref: "#/components/schemas/Values"}
        labels: {$ref: "#/components/schemas/Labels"}
        id: {type: string, maxLength: 128, description: "Unique among all the changes that the sandbox's name ever has. A change with `meters` needs it, and `dimensions`."}
        uptime:
          type: object
          description: The kernel's boot id and boot-time clock, read together with `at`.
          additionalProperties: false
          properties: {boot_id: {type: string}, elapsed_ns: {type: integer, format: int64}}
        waited_ms: {type: integer, format: int64, description: "How long the change has been in the client's queue. Its meters are saved if it was within `--max-late` before that."}
        uptime_deduced: {type: boolean, description: "The client worked `uptime` out from `at`, so the event is marked `guessed` if another clock can have given `at`."}
    SavedCounts:
      type: object
      required: [saved, moved, duplicates]
      properties:
        saved: {type: integer, description: "With the moved, and without the duplicates."}
        moved: {type: integer}
        duplicates: {type: integer}
    Hold:
      type: object
      required: [hold, time, expires]
      properties:
        hold: {type: string}
        time: {$ref: "#/components/schemas/Time"}
        expires: {$ref: "#/components/schemas/Time"}
    Grant:
      type: object
      required: [tenant]
      properties:
        tenant: {type: string}
        start: {$ref: "#/components/schemas/Time"}
    Sandbox:
      type: object
      description: "`time` is the last event's true time. `ended` is there if the machine has rebooted since, and is when it was last known to be up."
      required: [tenant, sandbox, last_event, time]
      properties:
        tenant: {type: string}
        sandbox: {type: string}
        last_event: {type: string, enum: [claim, renew, wake, adopt]}
        time: {$ref: "#/components/schemas/Time"}
        vcpu_milli: {type: integer, format: int64}
        memory_mib: {type: integer, format: int64}
        lease_ms: {type: integer, format: int64}
        zero_lease: {type: boolean, description: "A lease of 0 was given, which covers no time."}
        sizes: {type: object, additionalProperties: {type: integer, format: int64}}
        dimensions: {type: object, additionalProperties: {type: string}}
        tracked: {type: boolean, description: "A tracker began its present run, or has renewed it. Its size is then that of its last take or resize."}
        tracker: {type: string, description: That tracker's name.}
        breaks: {type: integer, description: "How many of the list's last `breaks` came after its `time`."}
        ended: {$ref: "#/components/schemas/Time"}
    AgentStatus:
      type: object
      required: [host, epoch, saved_seq, landed_seq, bound, connected]
      properties:
        host: {type: string}
        epoch: {type: integer, description: Zero until enrolled.}
        saved_seq: {type: integer, format: int64}
        landed_seq: {type: integer, format: int64}
        bound: {$ref: "#/components/schemas/Time"}
        connected: {type: boolean}
        level: {type: integer, description: "The cell's, as far as this host has learned it."}
        boot: {type: string, description: "Names the stretch in which the host is running now."}
        grants: {type: integer, description: Tenants whose grants are held or asked for.}
        ack: {type: string, enum: [local, landed], description: "When appends return, under the present epoch."}
        id_horizon_seconds: {type: integer, description: How far back every id is remembered.}
        ids_shortened: {type: boolean, description: The horizon is less than `--max-late`.}
        tracker: &trackerStatus
          type: object
          required: [running, sandboxes, queued, starts]
          properties:
            running: {type: boolean, description: A daemon has started or resumed a tracker since the agent started.}
            sandboxes: {type: integer}
            queued: {type: integer}
            starts: {type: integer}
            lease_ms: {type: integer}
            last_heard: {$ref: "#/components/schemas/Time"}
            problem: {type: string, description: Why the tracker saves nothing.}
        trackers: {type: object, additionalProperties: *trackerStatus, description: The same for each tracker that has a name.}
        refusal: {type: string, description: Why appends are refused.}
        detail: {type: string, description: Why shipping is held up.}
    Spares:
      type: array
      description: The replicas that vote only in place of a dead voter.
      items:
        type: object
        required: [replica]
        properties:
          replica: {type: string}
          stands_in_for: {type: string, description: The voter in whose place the spare votes now.}
    ReplicaStatus:
      type: object
      required: [cell, replica, leader, role]
      properties:
        cell: {type: string}
        replica: {type: string}
        leader: {type: string}
        role: {type: string, enum: [leader, follower, spare, recovering, unreachable]}
        life: {type: string, description: Changes at each recovery.}
        room: {type: string, enum: [ample, reserve, full], description: Only the leader gives it.}
        unconfirmed: {type: boolean, description: "The cell was recovered, and waits to be confirmed."}
        dropped_by: {type: string, description: "The biller that has dropped the cell, while it refuses new hosts."}
        window_seconds: {type: integer}
        replicas: {type: array, nullable: true, items: {type: string}}
        version: {type: string, description: The release that the replica runs.}
        ship_version: {type: integer, description: The version of the protocol that it speaks with hosts.}
        level: {type: integer, description: "The cell's level."}
        replica_level: {type: integer, description: "The highest level that this replica understands."}
        too_old: {type: array, items: {type: string}, description: "The replicas that are not admitted, as they state a level below the cell's."}
        removed: {type: array, items: {type: string}, description: The last addresses that an operator took out of the cell.}
        spares: {$ref: "#/components/schemas/Spares"}
        lossy_links:
          type: array
          description: This replica's links to other replicas that are losing packets.
          items:
            type: object
            required: [from, to, loss]
            properties:
              from: {type: string}
              to: {type: string}
              loss: {type: number, description: "The share of packets lost in the last 4 s, from 0.005 to 1."}
        lacks_bbr: {type: boolean, description: The kernel refuses BBR on this replica's connections to other replicas.}
        shortfall:
          type: object
          description: Present if, at the last day's traffic, this replica's --retain will not fit.
          required: [bytes, fits_seconds, full_in_seconds]
          properties:
            bytes: {type: integer, description: How much more disk it needs.}
            fits_seconds: {type: integer, description: How much history fits.}
            full_in_seconds: {type: integer, description: "When it is into its reserve, if nothing expires first."}
            retain_min_seconds: {type: integer, description: Its --retain-min.}
        silent: {type: array, items: {type: string}, description: The replicas that this one does not hear.}
        detail: {type: string, description: Why the replica does not serve.}
