# The page's verdict did not say what it covered

- **Found by:** a model using the page in a browser.
- **How it showed:** An address that was copied to a new tab lost its roster, and gave GO by head count. A roster of one site gave "GO, all sites". A site's row left out the machines that were never heard.
- **Cause:** The roster lived only in the tab, the badge looked only at `site`, and sites were made from peers alone.
- **Fix:** The address names the roster, and gives no verdict without it. The badge names the roster. A site counts its missing machines, in the command's table too.
- **Test:** Three tests with `roster` in their names, in `test_page_claims.py`.
- **Cost:** None.
