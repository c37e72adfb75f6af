# A push dropped `kestrel.toml`, and showed the proxy's password

- **Found by** a model testing the publisher's tools, and a model testing revocations and withdrawals.
- **How it showed.** It ignored the allowance and `no-multicast`, and `ps` showed the password.
- **Cause.** Six options were copied into its peer's arguments, and the rest were left out.
- **Fix.** The peer reads the file itself.
- **Test.** `tests/system/test_push.py`.
- **Cost.** None.
