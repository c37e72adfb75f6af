# With many bundles, one that the handshake had named was never asked for

- **Found by** a model testing the digests.
- **How it showed.** A restarted laptop with twelve bundles repaired ten after an edit. For the other two it said that no neighbour had the parts, though the publisher was connected.
- **Cause.** A peer does not send a head back to a far neighbour that has named it and wants no news. A head in the greeting counted too, but that puts nothing on the greeter's agenda. With equal digests, neither spoke.
- **Fix.** The head is held back only if the bundle is on the neighbour's agenda.
- **Test.** `tests/system/test_repairs_among_many_bundles.py`.
- **Cost.** One head for each such neighbour, and nothing with up to four bundles.
