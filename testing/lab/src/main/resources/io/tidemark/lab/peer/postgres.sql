-- The ledger's transfer on PostgreSQL. As in Tidemark, a balance is kept apart from its details.
CREATE SCHEMA IF NOT EXISTS tidemark_peer;

CREATE TABLE IF NOT EXISTS tidemark_peer.balances (
  account bigint PRIMARY KEY,
  balance bigint NOT NULL
) WITH (fillfactor = 70);

CREATE TABLE IF NOT EXISTS tidemark_peer.details (
  account bigint PRIMARY KEY,
  details text NOT NULL
);

-- The key is the request ID, so a request cannot take effect twice.
CREATE TABLE IF NOT EXISTS tidemark_peer.payments (
  request bigint PRIMARY KEY,
  payer bigint NOT NULL,
  payee bigint NOT NULL,
  amount bigint NOT NULL,
  paid boolean NOT NULL,
  message text NOT NULL
);

-- Runs each transfer as a transaction of its own. Rows are locked in key order, so that none
-- deadlocks. `position` is a place in the log after the last commit record.
CREATE OR REPLACE PROCEDURE tidemark_peer.transfer(
  requests bigint[], payers bigint[], payees bigint[], amounts bigint[], messages text[],
  OUT paid boolean[], OUT "position" bigint)
LANGUAGE plpgsql AS $$
DECLARE
  funded boolean;
BEGIN
  FOR i IN 1 .. cardinality(requests) LOOP
    IF payees[i] < payers[i] THEN
      UPDATE tidemark_peer.balances SET balance = balance + amounts[i] WHERE account = payees[i];
    END IF;
    UPDATE tidemark_peer.balances SET balance = balance - amounts[i]
      WHERE account = payers[i] AND balance >= amounts[i];
    funded := FOUND;
    IF NOT funded THEN
      ROLLBACK;
    ELSIF payees[i] > payers[i] THEN
      UPDATE tidemark_peer.balances SET balance = balance + amounts[i] WHERE account = payees[i];
    END IF;
    INSERT INTO tidemark_peer.payments
      VALUES (requests[i], payers[i], payees[i], amounts[i], funded, messages[i]);
    paid[i] := funded;
    COMMIT;
  END LOOP;
  "position" := pg_current_wal_insert_lsn() - '0/0';
END
$$;
