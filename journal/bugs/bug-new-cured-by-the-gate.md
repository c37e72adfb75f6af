# Three finds that other fixes had cured

**Found by** a model testing programs that use installed files.

**Findings.** A lone database counted as complete beside a stray log, and a closed file came back open after it was
moved away. Their scripts now pass. The script that kills a peer between the exchange and the move of a lone log no
longer reaches its moment, so it shows nothing either way.

**Tests.** `test_open_databases.py` covers the first and the third, and `test_access.py` the second.
