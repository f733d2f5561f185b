# A gateway that could not import a bundle kept the other gateways from it

**Found by** an independent test of the operator's tools, from reading. With a full disk, or without `pypowsybl`, the gateway kept its claim and failed for ever.
Since a refusal now stops the cases of a model of an earlier format, that would have cost a grid its results.

**Cause.** The other gateways waited for as long as a claim existed.

**Fix.** Once a claim reports a problem, each other gateway imports the bundle too, until it gets an answer other than 503.

**Cost.** A bundle that every gateway refuses is imported once by each.

**Test.** `test_other_gateway_imports_a_bundle_that_the_claimant_refuses`.
