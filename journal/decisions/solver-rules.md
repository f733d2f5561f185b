# The solver's rules and constants at d66f95d8

The design notes had restated every threshold of the solver, and each change of a constant outdated them. They now give [the method](../../docs/design/algorithm.md) and
its terms, and `solver/options.py` has the present constants. This entry keeps the detailed rules with their reasons, and is not updated.

An iterate is *centered* if every primal and dual residual is within `40μ`. A step is *blocked* if a slack or a dual limits its length. A *level* is the problem at one
value of `μ`, and a feeder's *marginal values* are its own prices of P and Q at its boundary.

## A feeder's limits

| Limit | Its value `c` | Its weight `w` |
|---|---|---|
| Voltage `U` | `(U² − U_min²) / 2` and `(U_max² − U²) / 2` | A thousandth of the feeder's size |
| Current `I` | `0.1 (1 − I² / I_max²) / 2` | The same |
| A DER's bound | The distance from it, over the control's range | That range in MW or Mvar, at most twice the DER's size |
| A DER's rating | `(1 − (P² + Q²) / rating²) / 2` | That of its P |

The small weights keep thousands of limits from dominating a small feeder's cost.

## Scaling and screening

Costs are scaled so that the *reference price* is 30. It is the marginal or the mean absolute offer of a merit-order
dispatch without the network, whichever is larger, so an idle offer at the price cap has no effect. A dispatch cheaper than
30 $/MWh counts as that price, or as the dearest offer if that is less, but at least as 1 $/MWh. Every price below is scaled in this way.

Both stages omit distant limits, check them at every iterate, and add each one that comes near, so the solution is that of
the whole problem. A warm master keeps the branches above 60% of their rating, and adds more when one reaches 80%.
A feeder's limit joins the problem at a value `c` of 0.002,
which is 0.002 pu from a voltage's bound, or 98% of a rating. A cold start begins with the limits of every
bus that is not eliminated, and a warm start drops the limits that have become distant.

## Starts

A cold start has `μ` = 10, flat voltages, and each feeder at its power flow. For a warm start, the master and each feeder take
their last published solution. A control that was at a bound follows that bound, as a PV system follows its available power.
Slacks and duals are recentered at `μ` = 10⁻³. The relative change of load, or the mean change of the offers over the
reference price, replaces that barrier if it exceeds 0.05, and above 1 the solve starts cold. A feeder without a stored solution starts
cold by itself.

## One iteration

1. **Barrier.** The target is a tenth of the mean of the master's `s·z`, or `(1 − α)²` of it after a short step of length
   `α`. It is at least a thousandth of the largest residual, violations excepted, and a fortieth of the feeders' total power
   mismatch over their total size. So the barrier falls only when the feeders follow. Where the median scaled price is below 1,
   these primal residuals are multiplied by it. A target within twice the final barrier becomes that one.
2. **Direction.** The master adds the replies to its KKT system, with the feeders' response to the new barrier, factors it,
   and convexifies it if the inertia is wrong. Newton's method omits the products `Δs·Δz`. Unless the iterate
   is centered, the target is therefore raised to a fortieth of the largest one. It stays within twice the present barrier,
   or within the present barrier once the run has convexified.
3. **Trust region.** A direction that leaves the trust region is computed again, up to three times.
   For voltages and slacks, it suffices that 0.7 of the direction lies within it.
4. **Corrector.** One more solve corrects the direction for `Δs·Δz` [3] and for the constraints' curvature. It is dropped if
   the product of the primal and dual step lengths falls.
   A branch limit's curvature is capped by a dual regularization, whose error matters where active limits are almost parallel, as at the two ends
   of a bus tie. If at `μ ≤ 3·10⁻⁴` a full step would leave over 70% of the primal residual and over 10⁻⁷, up to ten conjugate gradient iterations remove that error.
5. **Length.** `α` is the largest value up to 1 at which no slack falls by more than 1.99 times itself, so a step may cross a
   limit. Each pair whose product ends below half of `(1 − α)·s·z + αμ` is moved back to that half. A few blocking limits
   thus do not shorten the step of millions of other variables. From 500 buses, `α` is halved up to four times while an omitted limit would be exceeded twofold.
6. **Round.** Each feeder receives its boundary values, the barrier and `α`. It extrapolates with the factors that it holds,
   puts each DER that has crossed a limit back on it, takes up to five Newton steps on its level, and replies. It stops earlier
   when its balance, stationarity and limit residuals are within `3μ`, `200μ` and `200μ`, and its next step would lower no slack or
   dual by more than twice its value.
7. **Acceptance.** The step is rejected if a residual is not finite, or if the largest primal one, without the master's slacks, or the mean stationarity residual exceeds all of
   0.1, `1000μ` and three times its previous value. The feeders then return to their state before the round, which is
   repeated with 0.3 of the length, at most twice.

Once `μ ≤ 3·10⁻⁴`, and the mean stationarity residual and the total power mismatch over the total size are within 0.003, one round
fixes the devices at whole positions. The run is then *recentered* at `μ` = 3·10⁻⁴: each slack and its
dual are shifted by one amount until their product is `μ`. A converged run that has moved devices may then be
compared with holding them.

Every reply is computed at the barrier of its request.

## The master's trust region

A component that leaves the region gets the extra curvature that would have kept it inside. That changes the matrix but not
the residuals, so the solution is the same, and the other components keep their full Newton steps.

| Component | Region | Added curvature |
|---|---|---|
| A bus voltage | The larger of 0.04 pu and `√μ`. With feeders, also their windows, and the larger of `3√μ` and three times its last step in this direction. It may always move by 10⁻⁴ pu, or by its mismatch | The bus's present curvature, times the step's excess over the allowed distance, divided by that distance. One more solve, with trial gradients at those buses, estimates the present curvatures |
| The prices | 100 plus the largest price | The linearized balances are relaxed in proportion to `Δy`, as in stabilized sequential quadratic programming [4] |
| A slack | A step length of at least 0.7 | Its curvature `z/s` is multiplied by its relative decrease to the power 1.5. At `μ ≤ 10⁻³` and from 500 buses, the length must be 1, and the factor is [what stops the step](hard-network-iterations.md) if that is more |

## Nonconvexity

Negative prices reward losses, which are convex in the differences of angle and voltage across each branch. Where the inertia
is wrong, the master adds `δM` to its Hessian [5]. `M` is the network's Laplacian in the angles and in the voltages. A branch's weight
is the magnitude of the second derivative of its priced flows by its angle difference. The diagonal also has 0.001, and any negative
curvature of a generator or a feeder. Bisection finds the least sufficient `δ` within a factor of 1.3, and 1.3 times that is used.

Newton's method can converge to a saddle point, as it does in a symmetric network. So at a centered iterate with `δ > 0`,
eight inverse iterations from a fixed random vector find the direction of most negative curvature [6]. The step also moves along it
until a slack halves or an angle or voltage changes by 0.04, if that gains more than `μ`.

The master cannot see such curvature among the feeders' controls. Instead, each DER control's barrier weight has a pseudorandom
factor from 0.99 to 1.01, seeded by the feeder's name. Identical DERs then differ slightly, and convexified steps amplify that difference.

## Flat directions

Where the cost is almost flat, steps stay long at any barrier, and their second-order errors keep the balances open. A
*proximal term* adds a weight `ρ`, times the cost weight, to the curvature of every control, voltage and generator, which shortens those steps and leaves
the solution unchanged. A run is *late* after 16 iterations at `μ ≤ 3·10⁻⁴`. `ρ` starts at zero, and the first row that holds applies:

| The iterate | `ρ` |
|---|---|
| Meets the dual tolerances but not the primal one. If `ρ` is zero, it must also be at the final barrier, and late or three iterations without progress | Is multiplied by 10, from 0.1 up to 10⁴ |
| Is late, and its primal residual exceeds the tolerance and 300 times the mean stationarity residual | Is tripled, from 0.01 up to 0.1 |
| The same with 30 times | Stays |
| Any other | Is divided by 3, or becomes zero from 0.01 |

Once the mean is within its tolerance, these ratios use a hundredth of the largest dual residual if that is larger.
While `ρ` exceeds 0.1, a stationary feeder takes steps of its own only to remove a violation. Without secondary costs, two solves can give
different setpoints for DERs of equal cost.

## A feeder's trust region

A control with an almost linear cost would be sent many times its range. So each control has a proximal weight of at least
`10√μ` per squared range. A step that is blocked and moves a control by more than 0.6 of its range raises the weight by that
excess, at most tenfold, and is cut to that distance. Otherwise the weight decays threefold per step. It is also multiplied by 10 until the
feeder's problem is locally convex. Each round that ends with a feeder
still violating a limit or a balance by more than `200μ` raises its smallest weight tenfold, which ends a cycle of its controls.

## The elastic coupling

A feeder's cost is a narrow curved valley with a kink wherever a limit or a load's edge becomes active. A linear step leaves the valley and
crosses kinks. The coupling therefore lets the feeder stop at a nearby point, where the master would have stopped had it known the feeder's true cost.

**Voltage.** Let `ĝ` be the voltage gradient that the feeder's last reply predicts for the step, and `g` its true gradient. The feeder's own voltage is

```
Ṽ = V − Z (g − ĝ)        Z = 1 / (1/S − κ)
```

`S` is the diagonal entry of the inverse of the master's Newton matrix for that bus's voltage, which one backward pass over the factors gives for all buses [8].
So the *network compliance* `Z` is how far the rest of the grid yields to a gradient there. It ranges from about 10⁻¹² at a bus that other limits pin to 10⁻² at a free one.

`Z` holds only nearby. Beyond these bounds, the voltage shifts by 10⁻⁴ pu per unit of gradient per MVA of size:

| If `Z` is | It applies |
|---|---|
| Smaller than that | Up to a gradient of five times the previous one plus 100 per MVA, which also bounds `ĝ` |
| Larger | Between the feeder's previous voltage and `V` |

**Power.** If the feeder responds more than it predicted, its marginal values stop along their step where it draws the master's P and Q,
with a hundredth of its size added to its compliance.
Otherwise they shift by the power mismatch over its size, by at most the length of their step. Both couplings are solved together.

The master keeps no consensus multipliers: every remaining mismatch is a residual of its next Newton step.

## Voltage windows

The network's gradient in a bus's voltage can be 100,000 times that of the barrier of a feeder's limit, so the cost
model shows that limit only after it is crossed. Each reply therefore carries the range of boundary voltages in which
the feeder stays within its limits, to first order, widened by what its controls can compensate. That is taken as the effect of
a reactive power of a tenth of its size, from 10⁻⁴ pu for a limit near the source to at most 0.01 pu. A window restricts steps, and is not a constraint of the problem.

## Progress and recovery

A run's *filter* [7] holds, for each iterate that made progress, the error (the largest residual over its tolerance), the
objective and the barrier. An iterate makes progress if, against every entry, it lowers the error or the barrier by 30%, or
the objective by 30% of what the barrier adds to it.

After a *stall* of 16 iterations without progress, a *restoration* recenters the run at a larger barrier, where Newton's region of
convergence is larger: the largest of `40μ`, a fortieth of the primal residual and 3·10⁻⁴, but at most 10.
Devices that are fixed already are rounded again. A restoration also *tightens* the rules: the radii of
voltages and prices, the factor 1,000 of steps 1 and 7, and the distance by which a step may cross a limit are halved, and the barrier
falls more slowly and no longer rises. Step 7's factor of three becomes its square root, and the next stall takes `√2` times as many iterations. A run fails at its third
stall, after 600 iterations, or if a feeder diverges at the shortest step.

With priced excesses the barrier cannot rise by itself, so a *cycle* also leads to a restoration, twice per run and without tightening. A cycle is eight
iterations at `μ` below 3·10⁻⁵ with a feeder's mismatch or violation above `1000μ`, since the smallest error last fell by 30%.

A run before the diagnosis also fails at a *sign of infeasibility*: a mean multiplier above 10⁴, or a violation that
changes by less than 5% over four iterates whose step lengths add up to more than 1. That is a feeder's unpriced violation, with or without its voltage mismatch, of at least
a tenth of the largest one and at least `0.03√μ`; or the total active imbalance, while a price exceeds 10⁴.

**Why this makes progress.** With the inertia corrected, the direction is Newton's for the barrier problem, and the added
curvature only shortens it. The linearization's error is of second order in the step, and the residuals' decrease of first
order, so a short enough step near the central path lowers them; the trust regions, rejection and restoration each move
toward that case. Near a regular solution the master's region does not bind, and the feeders' weights vanish with `√μ`, so the
steps become Newton's. The error, the objective and the barrier are bounded below, so the filter accepts finitely many
iterates, and every run ends: at a point that passes the stopping test, or with a failure that names its residuals.

This is not a proof of global convergence. A step that raises the error moderately is kept, because monotone merit
functions and filters solved fewer cases. The case's deadline ends a solve at any point.

## Stopping

| Quantity | Tolerance |
|---|---|
| Transmission balances and limits; boundary V, P and Q | 10⁻⁷ pu, largest |
| Feeder balances, as the voltage error that they cause | 10⁻⁷ pu, largest |
| Feeder voltage limits; current and DER limits | 10⁻⁷ pu; 10⁻⁶ relative, largest |
| Stationarity: the first-order gain, relative to a scaled price of 100 | 10⁻⁶, mean. In the master also 5·10⁻⁸, unless three iterations have made no progress and the objective has settled within 2·10⁻⁸ |
| Complementarity, in the same unit | 10⁻⁶, largest in the master and mean over feeders |
| Either of these two, in any one feeder or master variable | 10⁻⁴ |
| Stationarity in the voltage of a feeder's bus | The rows above divide it by the feeders' curvature, which is huge where a limit pins the voltage. The part that their multipliers must absorb is within 10⁻⁴ per MVA of their size, plus 0.1% of their voltage gradient |
| Final barrier | 5·10⁻⁹ of the scaled objective, divided by the estimated total weight of the active limits; from 10⁻⁹ to 3·10⁻⁶ |

A result's `kkt_residual` is the larger of the two that are within 10⁻⁶, and `max_kkt_residual` the one within 10⁻⁴.

## The cost weight

A run multiplies its costs and dual tolerances by a weight, which leaves the problem and its accuracy unchanged. The prices below are
those of the warm start or of the first failure.

| Weight | When |
|---|---|
| 1 | Ordinarily |
| 0.1 | The prices' root mean square is above four reference prices, or the grid has priced excesses |
| 0.001 | Excesses set a price above 10⁵. After a failure, a voltage may then always move by 0.01 pu |

`reweighted` has a hundredth of that weight, or 0.1 instead of 0.001. A barely feasible limit has a very large dual that no price
may show, and small costs can stall a run too.

With priced excesses, the barrier is never raised for `Δs·Δz`, and a feeder takes up to 15 Newton steps in a round.

## Searches for a cheaper solution

These follow a converged run, in this order, and only if its replies or prices call for them. A search that is `rejected` restores the solution.

| Stage | What it tries |
|---|---|
| `second_start` | A cold run of at most 80 iterations from the mirrored dispatch, after a first run with newly negative prices |
| `without_shedding` | At most 80 iterations from a result that sheds load where no bus is short, at a cost weight of at most 0.01. It ends once it cannot become cheaper |
| `excesses_bounded` | Bounds on the unavoidable excesses that an expensive redispatch has deepened |
| `devices_compared` | Holding all devices |
| `band_compared`, `loads_confined` | The sides of a load's jump, where the feeders have not chosen them within the run |

They share one *search budget*, which ends when the case's iterations times its feeders reach 288,000: after 120 iterations at full scale.
The best solution so far is then kept, and the summary has a warning. `second_start`, `band_compared` and the attempts of `loads_confined` until one converges are exempt.

Let `N` be the root mean square of the negative parts of the active prices. They are *newly negative* if `N` exceeds both that of their positive
parts, and the reference price plus twice the warm start's `N`. There is no second start if ramp limits narrow most generators to less
than half of their range.

## The diagnosis

The *diagnosis* is a run without costs, in which the master's balances and limits, and the feeders' limits, become Huber penalties: quadratic up
to `0.03√μ`, and linear beyond. Its multipliers can certify that the case is locally infeasible.
It rejects no step, ends as `feasible` once every violation is within 10⁻⁶, and fails after 80 iterations.
Each violated feeder then minimizes its violation alone, at zero prices and a free boundary voltage. If a tenth of it remains, that feeder is a cause by itself.
Otherwise it is in conflict with a neighbour or with the transmission network, and is not named if that one is a cause by itself.

With priced excesses, the emergency bounds are its limits, and it refines the amounts to 10⁻⁴.
A verdict that blames a feeder at every bus voltage, or a conflict of two, does not count. After a shortage, a feeder that is beyond a voltage limit by itself
gets the bounds of its most favourable bus voltage; if the search does not reach that, it is repeated with the voltage that it found.

Negative prices reward losses, which grow with a flow in either direction. An area with a reactive surplus can thus be feasible while it imports
much and while it exports much, and infeasible between the two. The *mirrored dispatch* has each generator reflected about the middle of its
range, and a cold start at its linearized power flow reaches the other side. The diagnosis starts there if the run failed at negative prices.

| Further search | When | How it differs |
|---|---|---|
| `mirrored_diagnosis` | Before a surplus becomes a verdict | It mirrors every generator, or those of one area, at `μ` = 1 and 10, and then at 0.01 for up to four areas. The least violation counts |
| `second_diagnosis` | No start remains, and there is no verdict or `baseMVA` is not 100 | It is on 100 MVA. Without a verdict, its tolerance is 10⁻⁹, its penalty 1,000 times as stiff, and it rejects steps unless a feasible point is known |
| `collapse_test` | Neither a verdict nor a feasible point is known | Loads are impedances below 0.85 pu |
| `network_causes`, `amounts`, `further_causes`, `ramp_test` | After a verdict | They complete its reason |

A stiffer search gives no verdict if its violation is too large to agree with a known feasible point, or if it stalls with a boundary mismatch above the
violation of the feeder at fault.

## The verdict `infeasible`

When the first run fails, the solver drops all costs, allows fractional settings of the taps and capacitors that may move,
and minimizes the violations. It says `infeasible` only if the multipliers at that point are a certificate: the weighted
violations exceed what the barrier and twice the remaining residuals could explain, with each generator free to move over its range. AC power flow is not convex, so the
evidence is local: the limits, linearized there, cannot all hold. The reason describes that point. A surplus can vanish when an area's flows are
reversed, so its verdict needs further searches, from the mirrored dispatch.
A point with a limited angle difference above 180 degrees is no evidence, because flows are periodic in the angles: the search is repeated from its dispatch.
If branch limits take a significant part of a shortage, one more search with stiffer limits finds the deficit at which they hold.
If the transmission network is at fault, the search is also repeated without the listed imbalances, which reveals smaller independent causes.
That search is omitted if the active imbalance is over 100 times that of any bus.
If a feeder is at fault too, the transmission network's causes come from a search without the feeders' limits.
Without emergency limits, the search treats a load below 0.71 pu as an impedance, so that a feeder in voltage collapse has a verdict. A lower voltage in the reason is that model's.
The threshold is 0.85 pu in a search without the feeders' limits, and after all others have failed.
With emergency limits, that last search maximizes the lowest voltages. A feeder is the cause if the power flow of its real loads diverges from there.
A feeder's limit very near its threshold can be beyond the search's accuracy. The case then ends as `did not converge`, which is a known issue.
The penalties are in per unit, so on another `baseMVA` a search that fails or has a verdict is repeated with the network converted to 100 MVA.

## Shortages

With `[shortage]`, the master can have *priced variables*. Each lies between zero and a bound, and has a linear cost.

| Variable | Its term | Its elimination |
|---|---|---|
| A bus's shed load, up to the whole load | An injection at the load's power factor | Adds to the compliance `C` of its bus |
| A branch's overload `e` | Each normal limit of the branch becomes `h = 2 (limit + e − abs(S)) / rating`. The emergency ratings are further, hard limits | Adds to the blocks of its branch |

A run starts without them, so an ordinary case is solved exactly as it is without the table. A warm start from a shortage has them from its
beginning, and so do the diagnosis and every run after a failure. A verdict therefore lists only what no shedding removes.
Each *restart* below continues from the present iterate, with relaxed devices.

| When | The run restarts with | At `μ` of at least |
|---|---|---|
| One more MW at some bus, at its load's power factor, costs over 5,000; or over 500 after two steps with a mean length below 0.15; or a converged multiplier exceeds such a variable's price | The variables, and costs at which lost load costs at most 100 | 0.1 |
| A warm start with feeders has the price of lost load at some bus | | 0.1 |
| It is ready for rounding, or a feeder that cannot shed yet has eight times that price | Bounds on the unavoidable excesses | 0.003 |

Between the first and the last of these, undervoltages have their largest discount from the first unit on. Their cost is then convex, so no feeder
stops at the price of a first excess while load is shed. That phase needs a remaining search budget of 160 iterations, which
a grid of over about 1,700 feeders lacks.

A local minimum can shed load that another one serves. So after a failure at mainly negative prices, the diagnosis first searches without
shedding. A solution that sheds load at a side of a capability curve that is not convex is compared with up to eight parts of those curves.

No variable injects or absorbs power that does not exist, so a surplus remains infeasible.

## Security rows

With `[security]`, the master has a row for each pair of an outage and a limit that is within 10% of a rating, or 0.01 pu, of binding:

    limit + t − abs(own + factors · (P, Q of the lost element) + correction · x + offset) ≥ 0

`own` is the monitored power or voltage in the intact network, and the offset reproduces the last AC screening. The rows of one branch or
voltage limit share one priced excess `t`. They are never hard, so no diagnosis has them.

| Row | Its gradient | Used |
|---|---|---|
| Inexact | The factors of the intact network's Jacobian, in which every generator holds its voltage | Above 500 buses |
| Exact | The adjoint of the solved outage, with its reactive limits and shares of the slack. The `correction` has its largest terms | Up to 500 buses; above, where a corrected row is still wrong |
| Cut | An earlier exact row of the pair that has another gradient and is not above the AC value | Where a generator reaches a reactive limit, the value has a kink, and an optimum often lies on it |

A *pass* screens every outage, and chooses and fits the rows again. A run is screened at `μ` = 10⁻³, before it rounds its devices, with up to six
passes. After it and its searches have converged, it is screened again, with up to four more. The best of those solutions is published, even if a pass fails.
Fewer outages without a power flow count before a lower cost.
The passes end when both of these hold:

| Quantity | Tolerance |
|---|---|
| The largest excess that no row prices | 0.5% of the rating or 0.005 pu; after convergence 0.9% or 0.009 pu |
| The *gap*: what the rows' errors cost at their prices | 0.03% of the cost with penalties. Above 15,000 iterations times buses, with a feeder as 20 buses, it grows in proportion, up to 1%. Above 500 buses, a run that has not converged counts at least 15 iterations |

`solve_path` lists a pass as `screening:rows_added`, or as `secured` after convergence. It continues at a barrier of the rows' largest error in pu, which
falls with the error's cube below 0.1; with feeders and above 500 buses, it is at most 10⁻³ if the gap is within 5% of the cost. A run's cost weight is at most that at which an overload costs 60, or 200 with priced excesses.

The warm start carries the rows of the last screening; above 500 buses, they are chosen again and inexact. If the last solve's first screening found at most 2% of
unpriced excess and a tolerated gap, such a warm run is screened only after it has converged, so an ordinary interval has one screening. Rows' prices can exceed
those of a shortage, so a warm run takes one in only at twice its largest initial price, and a late run only at its second such iterate in a row.

A value after an outage is neither smooth nor convex. Up to 500 buses and 15,000 iterations times buses, the later passes are therefore *descents*, to a gap of 0.0001%.
In each, a pass that raises the true cost adds a proximal term on the generators' P and Q. After one that has gained 0.01%, the next begins without the cuts, of which a distant one can form a false kink. One more
begins with two passes of inexact rows, which see relief where exact ones are flat. They end after 60,000 iterations times buses.

Reactive power is almost free, so a pass can move it far beyond the range of inexact rows. Above 500 buses, the second correction and each later one therefore
add a proximal term on the generators' Q, from 0.5 to 10 $/h per Mvar², and lower each exceeded row's limit by its unpriced excess. From the third on, P has a tenth of that
weight. The term is no part of `objective`, and moves a price by its weight times the last pass's change of Q or P.

Redispatch uses up reactive ranges, so it can leave more outages without a power flow. Once a screening finds more than the plain optimum had,
or than a later solution without the reserve, the priced reactive reserve applies to that solve and the next eleven. If two or more further outages
still have none, a growing proximal term draws P and Q toward the last dispatch without them. The prices then include its force.
Above 500 buses, an outage without a power flow also keeps its rows, or gets one at each of its ends that holds the predicted voltage at its present level.

## Look-ahead plans

A plan is one run of the master on a network with an island per interval. A feeder there is a load, a generator for
each group of DERs, and two for each battery. The last exact solution gives its losses, its DERs' loss factors and its voltage window, which is a priced limit.
Each interval's conditions are divided by its duration, so an island keeps its own costs, prices, shortage variables and N-1 rows.

| Part | Method |
|---|---|
| Ramps and energy | One family of rows. Eliminating a device's rows gives it a compliance matrix over time. The part within each interval is factored, and preconditions GCR for the rest |
| Losses of storage | The floor's rows count charge and discharge apart, and the capacity's rows count the net power. Doing both at once then frees no room, so it never pays |
| N-1 | The first advisory interval and the last one of each topology are screened for every outage, and the others for the outages found. Above 500 buses in all, a warm plan is screened only after publication, and the next case's plan has the corrected rows. Such a plan ends at an imbalance of 0.01 pu, and at a barrier that grows if its run is long |
| A battery's reserve | If a first run's awards lack their energy, one further run has floors for them, and one has only the awards that the energy permits. The cheaper is kept |
| Transfer | The force of the later rows on a binding output is added to its offer, with a slope around the planned output. The binding prices therefore include it. A generator's bounds only exclude other minima |
| Budget | 250 iterations for a warm run, a cold one and the searches. There is no diagnosis |

At light load, a region can absorb its reactive surplus by importing or by exporting, and the dispatches between the two become infeasible first.
A negative price of Q that grows along the horizon starts a search of that interval alone, at the load that the trend reaches two hours later.
If the surplus is severe there, and the mirrored dispatch or a cold start finds a cheaper minimum, the plan *crosses*: each ramp of its first hour is
limited to one short step, and the region's generators stay near the first plan's route until they have arrived.

## Loads at an edge

The load models have kinks and jumps at `vminpu` and `vmaxpu`, and a kink at `vlowpu`. They are never smoothed: a load whose optimum lies on an
edge gets a multiplier that selects the subgradient and holds it there. When it leaves the edge, that curvature fades over several steps. Where a jump allows two power flows, the
solver steers toward the one with higher voltages, as the OpenDSS engine does. Where it allows none, the load keeps
crossing its edge. Its power then bisects between the two sides until its voltage rests within 10⁻⁴ pu of the edge.

That power is not published. Each port between the sides of a jump, or within 10⁻⁶ pu of one, is *confined*: it gets the formula of one side and a
hard voltage bound 2·10⁻⁶ pu inside it. A feeder decides that by itself, after a step with fixed devices, and then solves again at the round's barrier.

| From `μ` = | The feeder |
|---|---|
| 10⁻⁴ | Confines each such port to the side of the band between `vminpu` and `vmaxpu` |
| 10⁻⁴, once, if it has an excess | Tries the band also for the loads *near* it: within 0.003 pu plus its largest excess, or else within 0.02 pu, of a jump that allows two power flows |
| 10⁻⁵, once, if its bounds are expensive | Starts again without bounds, and tries the inner, the lower and the upper sides |

A trial sees the network as fixed prices and a quadratic cost of the bus voltage, so another side can be cheaper.
The feeder leaves the choice to the master if the price of its bounds shows that they cannot hold. All feeders do so if every excess is at a bus with such loads, and from `tightened` on.
After convergence, `band_compared` then tries the band in the feeders with an excess. `loads_confined` tries the inner, lower and upper sides, the band, and all four with device moves,
until a run converges without a further kind of excess or, in a degraded result, within 5·10⁻⁵ of the unconfined cost.

## Taps and capacitors

1. **Relax.** Each device becomes an ideal transformer whose ratio is continuous within its move limit. A move of `n`
   steps costs as much as `n² / 8` operations.
2. **Choose positions.** Partway through the solve, each feeder runs the search below by itself.
3. **Solve** the whole grid to the usual tolerances with the positions fixed.
4. **Compare with holding,** if a feeder's moves may cost more than not moving. Solve with every device at its present
   position, search and solve once more from there, and publish the cheapest of the three, secondary costs included.

The search compares *trials*. A trial solves the feeder at given positions, with the bus's voltage and prices of the
relaxed solution. Its merit is its cost, plus the cost of its operations, plus steep penalties on violated limits and on
any change of the bus's voltage.

| Step | When | What |
|---|---|---|
| Hold | Always | Try the present positions. If the relaxation has left them, start from the last published solution. Usually no other trial follows |
| Round | Holding is infeasible, or the relaxed solution's tangent plane allows a gain | Try the whole positions nearest to the relaxed ones |
| Improve | The model promises a gain | Each trial, and the relaxed solution at the trials' barrier, gives a tangent plane of the cost. Try the untried positions that minimize the highest plane plus the cost of the operations, and repeat for about 50 factorizations at most |
| Repair | No trial was feasible | Linearize the limits in the positions, and maximize the distance from them, up to 0.0005 pu, by a beam search over all devices |

A trial is abandoned once its cost stays above the best merit. The feeder keeps the feasible positions with the lowest merit, so they
are never worse than holding at that voltage and those prices.

## Comparison with holding

At another bus voltage, holding can still be cheaper. A feeder that moves a device therefore solves its present positions once more with that
voltage free, which bounds what its moves can lose. If it moves both taps and capacitors, it does the same with only the taps held.
Step 4 takes about fifteen iterations. It runs if the sum of these bounds exceeds 10⁻⁶ of the objective. If a feeder moves a device and sheds
load at a bus whose price has since halved, its bound is the cost of that load. It uses the solve's search budget.

## After a failure

When a run of the solver fails, the feeders with the largest residuals count as failing, with every feeder of a bus whose
voltage is in dispute. Only they change their rule in the next run:

| Failures of the feeder | Its next run |
|---|---|
| 1, 3 | Repairs even feasible positions, for a distance of up to 0.003 pu from the limits, so that they tolerate another bus voltage |
| 2 | Holds its devices |

If all other stages fail, one further run holds all devices. The last one frees those of the feeders that fail then.

A result reports what was held. `held_device_count` in the summary counts the devices that the case asks
to optimize but the solver did not, and the `held` column of `devices.parquet` names them. Devices that you hold are not
counted.

## Priced excesses

A degraded case takes the ordinary solve, and the next one warm-starts from it. Each feeder treats its bands
as discrete variables. A group's limits are constraints until the norm of their multipliers exceeds eight times the price, or the price itself at a barrier of 10⁻⁴ or less. They then
become a quadratic penalty, whose band follows the excess and returns to zero with it. A feeder revises its bands up to four times in a round. An emergency limit joins the problem once
an excess has covered half of the way to it. Only then is the feeder solved by itself, and only if its idle power flow exceeds one, or did so in the last interval.
In a warm case that solve continues from the previous case's, and keeps its device positions unless a step promises 3% of an emergency excess. The master sees only the usual cost, gradient and curvature.
