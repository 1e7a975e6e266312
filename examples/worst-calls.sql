-- Where are the worst 5% of calls? For DuckDB, over the files of docs/sealed-reports.md.
-- A call is as bad as its worst stream, and counts under each region and relay that one of its parties sent from and by.
-- A party that never found a path counts under the relay "none".
WITH reports AS (
  FROM read_parquet('day=*/*/*.parquet', hive_partitioning = true, union_by_name = true)
), streams AS (
  -- Older releases did not say for how many seconds a stream was scored, and their files lack the field.
  SELECT "call", stream.bad_seconds, coalesce(nullif((to_json(stream) ->> 'seconds')::BIGINT, 0), reports.seconds) AS scored
  FROM reports, unnest(streams) AS s(stream)
), calls AS (
  SELECT "call", max(bad_seconds / greatest(scored, 1)) AS bad_share
  FROM streams
  GROUP BY "call"
), ranked AS (
  SELECT *, bad_share > 0 AND percent_rank() OVER (ORDER BY bad_share DESC) < 0.05 AS worst
  FROM calls
), routes AS (
  SELECT DISTINCT "call", region, unnest(string_split(replace(coalesce(move.path, 'none'), 'relay:', ''), '+')) AS relay
  FROM reports LEFT JOIN unnest(moves) AS m(move) ON true
)
SELECT region, relay, count(*) AS calls, count(*) FILTER (worst) AS worst_calls,
       round(100 * worst_calls / calls, 1) AS worst_percent
FROM ranked JOIN routes USING ("call")
GROUP BY region, relay
ORDER BY worst_calls DESC;
