# The web page cut off tables, and showed overloaded cases as healthy

**Found by** an independent test of the page at 1920 x 1080, on the grid of the closed-loop example.

| Symptom | Cause | Fix |
|---|---|---|
| A shed fraction of 0.985 read "0", and the plan's shedding and prices were cut off | Cards had fixed shares of the width | No card of a wall display is narrower than its table. The cluster's card moved to the second row, and the binding limits and the branches share a column if all cards are shown |
| Five of eight alerts were out of view, and 17 binding rows hid ten violations | Nothing showed that a card scrolls | Every card counts the rows and columns out of view, in the colour of the worst. Red alerts and violations come first. The plan's shedding has an alert |
| An overloaded case, or one short of reserve, was a green "published" | Two functions each knew some conditions | One function ranks them for every badge. A case has `reserve_shortfall_mw` |
| The shortage's alerts depended on the order of the warnings | They were the first warnings | Red alerts come from the summary's numbers |
| A binding row showed its bound as if it were the flow, and no model name | Missing columns | Both tables of outages have the value after the outage, and every element has its name |
| A plan removed the most loaded branches | The cards excluded each other | Both are shown |
| A token for a feeder gave a gateway outage, with no way to sign out | Only 401 was a refusal | So is 403 for the list of grids. An unchecked token can be discarded |
| "Congested branches 0" beside the cause `congestion` | Only the intact network's binding branches counted | Interfaces, DC lines, overloads and limits after outages count too |
| A loading table had no card, and each result reset its scroll offset | The card was hidden until its reply | The summary decides whether it is shown |
| 10,368.76 MW read "10370", and rows of 0.00006 MW were listed | Four significant digits | Fixed decimals. Rows below 1 kW are only counted on the page, and left out of the warning |

**Cost.** A sweep over the rows of a card whenever it changes or scrolls. If the cards' least sizes exceed the screen, the page scrolls.

**Tests.** `tests/service/test_web_page.py`, from `test_token_that_cannot_read_a_grid_is_refused_in_the_form` on.
