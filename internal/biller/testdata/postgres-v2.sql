-- The tables of format 2, as its biller made them in PostgreSQL.
CREATE TABLE IF NOT EXISTS biller (
	id INTEGER PRIMARY KEY CHECK (id = 1), version INTEGER NOT NULL,
	pin TEXT NOT NULL, closed_through BIGINT NOT NULL);
CREATE TABLE IF NOT EXISTS resumes (since BIGINT PRIMARY KEY, cursors TEXT NOT NULL);
CREATE TABLE IF NOT EXISTS windows (
	window_start BIGINT PRIMARY KEY, window_end BIGINT NOT NULL, events BIGINT NOT NULL, moved BIGINT NOT NULL,
	digest TEXT NOT NULL, losses TEXT NOT NULL, closed_at BIGINT NOT NULL);
CREATE TABLE IF NOT EXISTS sheets (
	window_start BIGINT NOT NULL, first_line INTEGER NOT NULL, window_end BIGINT NOT NULL, lines TEXT NOT NULL,
	PRIMARY KEY (window_start, first_line));
CREATE OR REPLACE VIEW bills AS SELECT
	window_start, first_line + ordinality - 1 AS line, window_end, value ->> 0 AS tenant, CAST(value ->> 1 AS BIGINT) AS events,
	CAST(value ->> 2 AS NUMERIC) AS running_us, CAST(value ->> 3 AS NUMERIC) AS vcpu_milli_us,
	CAST(value ->> 4 AS NUMERIC) AS memory_mib_us, value ->> 5 AS meters FROM sheets, json_array_elements(CAST(lines AS json)) WITH ORDINALITY;
CREATE TABLE IF NOT EXISTS shards (shard INTEGER PRIMARY KEY, state BYTEA NOT NULL);
CREATE TABLE IF NOT EXISTS archive (node BIGINT NOT NULL, number INTEGER NOT NULL, parcel BYTEA NOT NULL, PRIMARY KEY (node, number));
CREATE TABLE IF NOT EXISTS provisional (
	window_start BIGINT NOT NULL, first_line INTEGER NOT NULL, window_end BIGINT NOT NULL, lines TEXT NOT NULL,
	PRIMARY KEY (window_start, first_line)); ALTER TABLE sheets ALTER lines SET STORAGE EXTERNAL; ALTER TABLE provisional ALTER lines SET STORAGE EXTERNAL;
			ALTER TABLE shards ALTER state SET STORAGE EXTERNAL; ALTER TABLE archive ALTER parcel SET STORAGE EXTERNAL;
