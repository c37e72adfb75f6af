# A push left its only copy on a metered laptop

- **Found by** a model checking random histories.
- **How it showed.** It gave 0, and no other machine ever finished.
- **Cause.** Any verified copy counted, but a metered machine serves only its site.
- **Fix.** A metered copy counts only for a withdrawal, or for a trial that nobody else lacks.
- **Test.** `tests/system/test_push.py`.
- **Cost.** A push into a fleet that is wholly metered gives 1.
