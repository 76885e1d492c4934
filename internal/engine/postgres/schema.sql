-- Every node runs this when it starts. A shard's rows are in a table of their
-- own, rows_N, so that shards share no index page and are vacuumed side by side.
CREATE SCHEMA IF NOT EXISTS tidemark;

CREATE TABLE IF NOT EXISTS tidemark.repository (
    only_row boolean PRIMARY KEY DEFAULT true CHECK (only_row),
    name     text NOT NULL
);

-- The guards. Each row is rewritten by every commit, so it has a page to itself.
CREATE TABLE IF NOT EXISTS tidemark.shards (
    id    integer PRIMARY KEY,
    epoch bigint NOT NULL DEFAULT 0,
    seq   bigint NOT NULL DEFAULT 0,
    -- A random value for each epoch. After a rollback, an epoch's number is used again.
    token bigint NOT NULL DEFAULT 0,
    -- The token of the first epoch after the latest cold start.
    cold_start bigint NOT NULL DEFAULT 0,
    -- Where the row was when a node last wrote it, and in which transaction. If either
    -- is not so now, the row has been copied or restored, or the server has restarted.
    home       text,
    written_in xid
) WITH (fillfactor = 10);

-- What each shard's last logged epoch began with; see log.go.
CREATE TABLE IF NOT EXISTS tidemark.logged (
    id         integer PRIMARY KEY,
    cold_start bigint NOT NULL,
    rows_file  oid NOT NULL
);

-- Leases only say who should try (I1), so a crash or a failover may lose them.
CREATE UNLOGGED TABLE IF NOT EXISTS tidemark.nodes (
    url      text PRIMARY KEY,
    seen     timestamptz NOT NULL,
    stopping boolean NOT NULL DEFAULT false,
    -- How impaired the node is, as in cluster.Fitness. A fit node has 0 for both.
    lasting  integer NOT NULL DEFAULT 0,
    recent   integer NOT NULL DEFAULT 0 CHECK (recent >= lasting)
);
CREATE UNLOGGED TABLE IF NOT EXISTS tidemark.leases (
    shard integer PRIMARY KEY,
    url   text NOT NULL REFERENCES tidemark.nodes ON DELETE CASCADE
);

-- Which live nodes each node cannot reach; see reach.go.
CREATE UNLOGGED TABLE IF NOT EXISTS tidemark.unreached (
    observer text PRIMARY KEY,
    urls     text[] NOT NULL
);

-- The row format that each node writes, as of one renewal; see upgrade.go.
CREATE UNLOGGED TABLE IF NOT EXISTS tidemark.formats (
    url    text PRIMARY KEY,
    seen   timestamptz NOT NULL,
    format integer NOT NULL
);

-- Nodes that have not left. Those that are not in tidemark.nodes are lost, and stay listed, so that
-- they are missed. A node enters itself while it runs, because it may die together with the database.
CREATE TABLE IF NOT EXISTS tidemark.lost (
    url text PRIMARY KEY
);
DO $$ BEGIN -- The previous version made it unlogged.
    IF (SELECT relpersistence FROM pg_class WHERE oid = 'tidemark.lost'::regclass) = 'u' THEN
        ALTER TABLE tidemark.lost SET LOGGED;
    END IF;
END $$;

-- Each node writes its row once a second, to see whether the server can commit.
CREATE TABLE IF NOT EXISTS tidemark.probes (
    url text PRIMARY KEY,
    at  timestamptz NOT NULL
);

-- Fails if a commit that is acknowledged now could be lost (P1). Every commit
-- asks, because a reload can change these settings under a running node.
CREATE OR REPLACE FUNCTION tidemark.require_durable(standbys integer) RETURNS void AS $$
DECLARE
    names text := current_setting('synchronous_standby_names');
    waits integer := CASE WHEN names = '' THEN 0 ELSE
        coalesce(substring(lower(names) FROM '^\s*(?:any|first)?\s*([0-9]+)\s*\(')::integer, 1) END;
    wrong text := CASE
        WHEN current_setting('fsync') <> 'on' THEN 'set fsync = on'
        WHEN current_setting('full_page_writes') <> 'on' THEN 'set full_page_writes = on'
        WHEN current_setting('synchronous_commit') NOT IN ('on', 'remote_apply') THEN 'set synchronous_commit = on'
        WHEN waits < standbys THEN format(
            'make synchronous_standby_names wait for %s or more, or set replicas = 1 if the storage itself is replicated', standbys)
        END;
BEGIN
    IF wrong IS NOT NULL THEN
        RAISE 'PostgreSQL could lose acknowledged writes; %', wrong USING ERRCODE = 'TM001';
    END IF;
END $$ LANGUAGE plpgsql;

-- Names this run of this server, this database and the files of a shard's tables.
-- A promoted standby, a recovery to a point in time and a copy of the disk are all
-- other runs. A copy inside one server is another database, or has other files.
CREATE OR REPLACE FUNCTION tidemark.home(shard integer) RETURNS text AS $$
BEGIN
    RETURN concat_ws(' ', extract(epoch FROM pg_postmaster_start_time()),
        (SELECT oid FROM pg_database WHERE datname = current_database()),
        pg_relation_filenode('tidemark.shards'), pg_relation_filenode(('tidemark.rows_' || shard)::regclass));
END $$ LANGUAGE plpgsql STABLE;

-- The trigger on each shard's rows calls this for any session that is not a node's.
CREATE OR REPLACE FUNCTION tidemark.refuse_change() RETURNS trigger AS $$
BEGIN
    RAISE 'only Tidemark''s nodes may change these rows, or its collector could delete live layers'
        USING HINT = 'To go back to a dump, stop the nodes and restore all of it into an empty database.';
END $$ LANGUAGE plpgsql;

-- Takes a new epoch. An earlier arbiter that froze in the middle of a commit
-- would keep the guard's row locked, so its connection is ended first.
CREATE OR REPLACE FUNCTION tidemark.begin_epoch(shard integer, new_token bigint, standbys integer)
RETURNS TABLE (epoch bigint, cold_start bigint) AS $$
    SELECT tidemark.require_durable(standbys);
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE datname = current_database() AND usename = current_user AND pid <> pg_backend_pid()
        AND application_name = current_setting('application_name');
    UPDATE tidemark.shards SET epoch = epoch + 1, seq = 0, token = new_token,
        cold_start = CASE WHEN home = tidemark.home(shard) AND written_in = xmin THEN cold_start ELSE new_token END,
        home = tidemark.home(shard), written_in = pg_current_xact_id()::xid
        WHERE id = shard RETURNING epoch, cold_start;
$$ LANGUAGE sql;

-- Logs the epoch that this transaction has begun, in a new term. After a cold start that is the first
-- term of a new group. It returns the entry's place, and the index of the oldest entry that is left.
CREATE OR REPLACE FUNCTION tidemark.log_epoch(shard integer, kind bytea, group_terms bigint,
    OUT new_index bigint, OUT new_term bigint, OUT new_total bigint, OUT oldest bigint) AS $$
DECLARE
    log     text := 'tidemark.log_' || shard;
    file    oid := pg_relation_filenode(('tidemark.rows_' || shard)::regclass);
    guard   tidemark.shards;
    earlier tidemark.logged;
    entry   bytea;
BEGIN
    SELECT * INTO guard FROM tidemark.shards WHERE id = shard;
    SELECT * INTO earlier FROM tidemark.logged WHERE id = shard;
    entry := kind || int8send(guard.epoch);
    EXECUTE format('SELECT index + 1, term + 1, total + $1 FROM %s ORDER BY index DESC LIMIT 1', log)
        INTO STRICT new_index, new_term, new_total USING length(entry);
    IF earlier.cold_start IS DISTINCT FROM guard.cold_start THEN
        new_term := ((new_term - 1) / group_terms + 1) * group_terms;
    END IF;
    -- The rows may have been replaced without the log, which then does not lead to them.
    IF earlier.rows_file <> file THEN
        EXECUTE format('DELETE FROM %s', log);
    END IF;
    EXECUTE format('INSERT INTO %s VALUES ($1, $2, $3, $4)', log) USING new_index, new_term, new_total, entry;
    EXECUTE format('SELECT min(index) FROM %s', log) INTO oldest;
    INSERT INTO tidemark.logged VALUES (shard, guard.cold_start, file)
        ON CONFLICT (id) DO UPDATE SET cold_start = excluded.cold_start, rows_file = excluded.rows_file;
END $$ LANGUAGE plpgsql;

-- Counts commits, or aborts their transaction if the guard does not match (I1).
-- No epoch outlives a cold start.
CREATE OR REPLACE FUNCTION tidemark.advance(shard integer, at_token bigint, at_seq bigint, commits integer, standbys integer)
RETURNS void AS $$
BEGIN
    PERFORM tidemark.require_durable(standbys);
    UPDATE tidemark.shards SET seq = seq + commits, written_in = pg_current_xact_id()::xid
        WHERE id = shard AND token = at_token AND seq = at_seq AND home = tidemark.home(shard) AND written_in = xmin;
    IF NOT FOUND THEN
        RAISE 'stale guard' USING ERRCODE = 'TM002';
    END IF;
END $$ LANGUAGE plpgsql;

-- Renews a node's leases, and does whatever else is due: silent nodes lose
-- theirs, unfit ones lose theirs to fitter ones, and fit ones even out their shares.
CREATE OR REPLACE FUNCTION tidemark.renew(me text, term interval, my_lasting integer, my_recent integer) RETURNS void AS $$
DECLARE
    idlest record;
    spare  integer;
BEGIN
    PERFORM set_config('synchronous_commit', 'local', true); -- a change to tidemark.lost must not wait for a standby
    PERFORM pg_advisory_xact_lock(hashtext('tidemark.renew'));
    -- If the caller was silent too, it may be the database that stood still.
    IF EXISTS (SELECT FROM tidemark.nodes WHERE url = me AND seen > now() - term / 2) THEN
        WITH silent AS (
            DELETE FROM tidemark.nodes WHERE url <> me AND seen NOT BETWEEN now() - term AND now() + term RETURNING url
        ) INSERT INTO tidemark.lost SELECT url FROM silent ON CONFLICT DO NOTHING;
    END IF;
    INSERT INTO tidemark.lost VALUES (me) ON CONFLICT DO NOTHING;
    INSERT INTO tidemark.nodes (url, seen, lasting, recent) VALUES (me, now(), my_lasting, my_recent)
        ON CONFLICT (url) DO UPDATE SET seen = now(), lasting = my_lasting, recent = my_recent;
    LOOP
        SELECT url, recent, count(shard) AS leads INTO idlest
            FROM tidemark.nodes LEFT JOIN tidemark.leases USING (url) GROUP BY url ORDER BY recent, leads, url LIMIT 1;
        SELECT min(id) INTO spare FROM tidemark.shards WHERE id NOT IN (SELECT shard FROM tidemark.leases);
        IF spare IS NULL THEN
            SELECT min(shard) INTO spare FROM tidemark.leases JOIN tidemark.nodes USING (url) WHERE lasting > idlest.recent;
        END IF;
        IF spare IS NULL AND idlest.recent = 0 THEN
            SELECT max(shard) INTO spare FROM tidemark.leases
                GROUP BY url HAVING count(*) >= idlest.leads + 2 ORDER BY count(*) DESC LIMIT 1;
        END IF;
        EXIT WHEN spare IS NULL;
        INSERT INTO tidemark.leases VALUES (spare, idlest.url) ON CONFLICT (shard) DO UPDATE SET url = idlest.url;
    END LOOP;
END $$ LANGUAGE plpgsql;
