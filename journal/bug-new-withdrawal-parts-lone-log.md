**Wrong guess.** That a withdrawal needs no stopper, since no new file comes. This fix caused [three bugs](bug-new-withdrawal-leaves-lone-log-behind.md), and now serves only
drives that have no swap.
