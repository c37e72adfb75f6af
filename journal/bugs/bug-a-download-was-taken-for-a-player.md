# A download was taken for a player, and got a mix

**Found by** a model testing [the fix for players](bug-a-player-could-not-seek-after-an-update.md). No release had it.

**How it showed.** A script that always asks for `bytes=HAVE-` had half of one version, and fetched the next to another file. When it resumed the first, it got the rest of the new version.

**Cause.** Any opening with `bytes=0-` marked a player.

**Fix.** It must also send `Accept-Language`, as browsers do, or `Icy-MetaData`, as players built on FFmpeg or GStreamer do. A browser names the version when it resumes a download.
`User-Agent` would not do, since some tools call themselves Mozilla. Only Chromium's headers were checked against the real program.

A second tester found that Node's `fetch` sends `Accept-Language: *` unasked, and so still got the mix. That value now names no language.

**Test.** `test_served_versions.py`, the last. The players in the test before it now send those headers.

**Cost.** A player that sends neither must open the file again before it can seek. A tool that sends one of them is still taken for a player.

**Expected to fail:** the last two of `test_served_ranges.py`, which show both costs.
