# Five ways to drop out of a verdict

- **Found by** a model testing the fleet's view.
- **How it showed.** `--site` gave a go without a laptop that waited there, or that `--forget` had left out. A first row `laptop,north` passed for headings, and `# 2,b` for a comment.
  The view said WITHDRAWN while a waiting laptop had the files. Besides, a CSV with two namesakes was refused as a roster.
- **Cause.** Rows that count for nothing were removed before anything asked where they were, or what they held.
- **Fix.** Waiting and forgotten machines still say where they are, and a waiting one prevents WITHDRAWN. A table's heading is judged if a machine has that name, and a numbered comment is refused.
- **Test.** `tests/system/test_nobody_left_out.py`.
- **Cost.** Without a roster, WITHDRAWN waits until each waiting machine is admitted, revoked or forgotten.
