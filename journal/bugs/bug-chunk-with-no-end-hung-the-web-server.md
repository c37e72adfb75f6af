# One malformed request hung a web server, and then the peer

- **Found by:** a model testing the clients that read a laptop.
- **How it showed:** After a chunked body with no line end, a core stayed busy and the server soon answered nobody. On the page's port the peer then hung at its next new `site`, and went on serving withdrawn files.
- **Cause:** libevent has no limit for a chunk's first line, and spins at a watermark for reading.
- **Fix:** There is no watermark. All that a visitor sends is counted, and it is cut off past its limit or its time. Files are served only while the peer has spoken within 15 s.
- **Test:** `test_a_chunk_with_no_end_is_cut_off`.
- **Cost:** None.
