-- There are no foreign keys: each would repeat a lock that is taken below.
CREATE SEQUENCE serials CACHE 100;
CREATE SEQUENCE filler_serials START 1000000000000 INCREMENT 10000;

CREATE TABLE holders (
    id      integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    host    text NOT NULL,
    boot_id text NOT NULL,
    fenced  boolean NOT NULL DEFAULT false,
    UNIQUE (host, boot_id)
);

-- The state is 1 for open, 2 for sealed and 3 for condemned, as in the API.
CREATE TABLE layers (
    id     bigint PRIMARY KEY,
    parent bigint NOT NULL, -- 0 for a root
    size   bigint NOT NULL,
    depth  smallint NOT NULL,
    state  smallint NOT NULL,
    kind   text NOT NULL,
    sha256 bytea NOT NULL
);
CREATE INDEX ON layers (parent);

CREATE TABLE snapshots (id bigint PRIMARY KEY, head bigint NOT NULL, namespace text NOT NULL, labels jsonb);
CREATE INDEX ON snapshots (head);
CREATE INDEX ON snapshots (namespace, id);

CREATE TABLE holds (id bigint PRIMARY KEY, layer bigint NOT NULL, holder integer NOT NULL)
    WITH (autovacuum_vacuum_scale_factor = 0.2, autovacuum_vacuum_cost_delay = 0);
CREATE INDEX ON holds (layer);
CREATE INDEX ON holds (holder);

-- What each request made: a hold or a snapshot, and the layers that it is about.
CREATE TABLE tokens (token uuid PRIMARY KEY, made bigint NOT NULL, layers bigint[] NOT NULL);

CREATE TABLE reviews (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, layer bigint NOT NULL)
    WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 5000, autovacuum_vacuum_cost_delay = 0);
CREATE TABLE doomed (layer bigint PRIMARY KEY)
    WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 5000, autovacuum_vacuum_cost_delay = 0);

-- A grant is one call of a function, so it takes one round trip, commit included.
-- It takes the weakest lock on its holder and its layer, so that grants never
-- wait for each other. An exception's message is the reason of the refusal.
-- Two sends of one token at once end in a unique violation, which is retried.

CREATE FUNCTION admit(who integer) RETURNS void AS $$
BEGIN
    PERFORM FROM holders WHERE id = who AND NOT fenced FOR KEY SHARE;
    IF NOT FOUND THEN RAISE 'holder_fenced'; END IF;
END $$ LANGUAGE plpgsql;

CREATE FUNCTION pin(request uuid, who integer, snapshot bigint, OUT hold bigint, OUT head bigint, OUT live boolean) AS $$
BEGIN
    SELECT made, layers[1], EXISTS (SELECT FROM holds WHERE id = made) INTO hold, head, live FROM tokens WHERE token = request;
    IF FOUND THEN RETURN; END IF;
    PERFORM admit(who);
    SELECT l.id INTO head FROM snapshots s JOIN layers l ON l.id = s.head WHERE s.id = snapshot AND l.state = 2 FOR KEY SHARE OF l;
    IF NOT FOUND THEN RAISE 'snapshot_deleted'; END IF;
    hold := nextval('serials');
    live := true;
    INSERT INTO holds VALUES (hold, head, who);
    INSERT INTO tokens VALUES (request, hold, ARRAY[head]);
END $$ LANGUAGE plpgsql;

CREATE FUNCTION add_layers(request uuid, who integer, top bigint, kinds text[], sizes bigint[], sums bytea[],
    OUT hold bigint, OUT added bigint[], OUT live boolean) AS $$
DECLARE
    above smallint := 0;
BEGIN
    SELECT made, layers, EXISTS (SELECT FROM holds WHERE id = made) INTO hold, added, live FROM tokens WHERE token = request;
    IF FOUND THEN RETURN; END IF;
    PERFORM admit(who);
    IF top <> 0 THEN
        SELECT depth INTO above FROM layers WHERE id = top AND state < 3 FOR KEY SHARE;
        IF NOT FOUND THEN RAISE 'layer_condemned'; END IF;
    END IF;
    IF above + cardinality(kinds) > 60 THEN RAISE 'chain_too_deep'; END IF;
    FOR i IN 1 .. cardinality(kinds) LOOP
        INSERT INTO layers VALUES (nextval('serials'), top, sizes[i], above + i, 1, kinds[i], sums[i]) RETURNING id INTO top;
        added := added || top;
    END LOOP;
    hold := nextval('serials');
    live := true;
    INSERT INTO holds VALUES (hold, top, who);
    INSERT INTO tokens VALUES (request, hold, added);
END $$ LANGUAGE plpgsql;

CREATE FUNCTION publish(request uuid, who integer, top bigint, verified bigint[], space text, tags jsonb,
    OUT snapshot bigint, OUT live boolean) AS $$
BEGIN
    SELECT made, EXISTS (SELECT FROM snapshots WHERE id = made) INTO snapshot, live FROM tokens WHERE token = request;
    IF FOUND THEN RETURN; END IF;
    PERFORM admit(who);
    UPDATE layers SET state = 2 WHERE id = ANY (verified) AND state = 1;
    PERFORM FROM layers WHERE id = top AND state = 2 FOR KEY SHARE;
    IF NOT FOUND THEN RAISE 'layer_condemned'; END IF;
    snapshot := nextval('serials');
    live := true;
    INSERT INTO snapshots VALUES (snapshot, top, space, tags);
    INSERT INTO tokens VALUES (request, snapshot, ARRAY[top]);
END $$ LANGUAGE plpgsql;

CREATE FUNCTION fence(who integer) RETURNS void AS $$
    SELECT FROM holders WHERE id = who FOR UPDATE;
    UPDATE holders SET fenced = true WHERE id = who;
    WITH gone AS (DELETE FROM holds WHERE holder = who RETURNING layer) INSERT INTO reviews (layer) SELECT layer FROM gone;
$$ LANGUAGE sql;

CREATE FUNCTION referenced(suspect bigint) RETURNS boolean AS $$
BEGIN
    RETURN EXISTS (SELECT FROM snapshots WHERE head = suspect)
        OR EXISTS (SELECT FROM holds WHERE layer = suspect)
        OR EXISTS (SELECT FROM layers WHERE parent = suspect);
END $$ LANGUAGE plpgsql;

-- Takes a batch of reviews and returns its size. Only a layer that looks like
-- garbage is locked, so pins of popular layers never wait. Then it is looked at
-- again, in a new snapshot.
CREATE FUNCTION review(most integer) RETURNS integer AS $$
DECLARE
    taken   bigint[];
    suspect bigint;
BEGIN
    WITH batch AS (DELETE FROM reviews WHERE id = ANY (ARRAY(SELECT id FROM reviews ORDER BY id LIMIT most FOR UPDATE SKIP LOCKED)) RETURNING layer)
        SELECT coalesce(array_agg(layer), '{}') INTO taken FROM batch;
    FOR suspect IN SELECT DISTINCT unnest(taken) ORDER BY 1 LOOP
        CONTINUE WHEN referenced(suspect);
        PERFORM FROM layers WHERE id = suspect AND state < 3 FOR UPDATE;
        CONTINUE WHEN NOT FOUND OR referenced(suspect);
        UPDATE layers SET state = 3 WHERE id = suspect;
        INSERT INTO doomed VALUES (suspect);
    END LOOP;
    RETURN cardinality(taken);
END $$ LANGUAGE plpgsql;
