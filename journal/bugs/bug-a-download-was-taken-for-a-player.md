# A download was taken for a player, and got a mix

**Found by** a model testing [the fix for players](bug-a-player-could-not-seek-after-an-update.md). No release had it.

**How it showed.** A script that always asks for `bytes=HAVE-` had half of one version, and fetched the next to another file. When it resumed the first, it got the rest of the new version.

**Cause.** Any opening with `bytes=0-` marked a player.

**What failed.** A player then had to send `Accept-Language` or `Icy-MetaData` as well. A second tester found that Node's `fetch` sends `Accept-Language: *` unasked, so that value was left out. But any tool that names a language still got the mix.

**Fix.** The rule for players was undone. No header tells the two apart, and a mix is worse than a refused seek.

**Test.** `test_nor_by_a_tool_that_looks_like_a_player` in `test_served_ranges.py`.
