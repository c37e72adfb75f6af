# A source rationed its TCP callers for good

- **Found by:** a model testing the core at its limits.
- **How it showed:** Of 1,000 laptops, 638 had 200 kB after 210 s.
- **Cause:** A source rations callers until a first copy has arrived, and what arrived by streams was never counted.
- **Fix:** It counts in `Outlet::arrived_bytes`, `through` and `delivered`. It stays out of the gauge, since the budget for UDP must not follow what TCP does. [The crowd's figures](../design/net/a-crowd-by-tcp.md) stand apart.
- **Test:** `Streams.ServeACrowdAtOnce`.
- **Cost:** None for a fleet without streams.
