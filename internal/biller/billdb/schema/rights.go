package schema

// An upgrade of PostgreSQL must leave each role able to do what it could, and nothing more.

// NoteRights comes before the upgrade. It notes the tables and views that exist, and the statements that would give each view its options.
const NoteRights = `SELECT set_config('plimsoll.old_tables', array_agg(oid)::text, true),
	set_config('plimsoll.view_options', coalesce(string_agg(format('ALTER VIEW %I SET (%s)', relname, array_to_string(reloptions, ', ')), '; ')
		FILTER (WHERE relkind = 'v' AND reloptions IS NOT NULL AND relname IN ('bills', 'adjustments', 'bill_lines', 'adjustment_lines')), ''), true)
	FROM pg_class WHERE relnamespace = to_regnamespace(quote_ident(current_schema()))`

// KeepRights comes after it.
//
//   - A view that was replaced gets its options back. Without security_invoker, it would show rows that row security had hidden.
//   - A new table or view gets the owner of table windows, of which the biller's role may be only a member. The views read with that owner's rights.
//   - Each role gets the rights to it that it has to table windows. Only pg_dump needs those to the partitions.
const KeepRights = `DO $$ DECLARE statement text; BEGIN FOR statement IN
	WITH windows AS (SELECT * FROM pg_class WHERE oid = to_regclass('windows')),
	made AS (SELECT oid::regclass AS name, relowner FROM pg_class WHERE relnamespace = (SELECT relnamespace FROM windows)
		AND relkind IN ('r', 'p', 'v') AND oid <> ALL (current_setting('plimsoll.old_tables')::oid[]))
	SELECT current_setting('plimsoll.view_options')
	UNION ALL SELECT format('ALTER TABLE %s OWNER TO %s', name, windows.relowner::regrole) FROM made, windows WHERE made.relowner <> windows.relowner
	UNION ALL SELECT format('GRANT %s ON %s TO %s', privilege_type, name, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
		FROM made, windows, aclexplode(windows.relacl)
	LOOP EXECUTE statement; END LOOP; END $$`
