# A repeated parameter gave a go for only one of two sites

- **Found by** a model testing the clients.
- **How it showed.** `/metrics/fleet?site=north&site=south` judged the south alone, and did not say so.
- **Cause.** The server kept the last value of each name, and the page the first.
- **Fix.** The JSON, the CSV and the metrics refuse a repeated parameter. The page names the values that it ignores.
- **Test.** The refusals in `tests/system/test_fleet.py`, and the address in `tests/system/test_page_use.py`.
- **Cost.** A scrape job that lists several sites now fails. It needs one job for each.
