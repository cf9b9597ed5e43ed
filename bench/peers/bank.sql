-- As in the load generator, a balance is stored as its difference from an opening balance of 1000.
CREATE TABLE accounts (key bytea PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= -1000)) WITH (fillfactor = 80);

-- The keys come sorted, so that transfers cannot deadlock. It returns the payer's new balance.
CREATE FUNCTION pay(keys bytea[], amounts bigint[], OUT remaining bigint) LANGUAGE plpgsql AS $$
DECLARE
    after bigint;
BEGIN
    FOR i IN 1 .. cardinality(keys) LOOP
        INSERT INTO accounts VALUES (keys[i], amounts[i])
            ON CONFLICT (key) DO UPDATE SET balance = accounts.balance + amounts[i] RETURNING balance INTO after;
        IF amounts[i] < 0 THEN
            remaining := after;
        END IF;
    END LOOP;
END $$;
