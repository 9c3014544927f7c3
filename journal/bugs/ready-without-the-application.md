# `/readyz` said 200 on a node that lacked an application's jar

Kind: promise. State: fixed.

## Who found it

A model that reviewed release 0.2.0.

## How it showed

A non-voter was added with no jar in its configuration. It was ready, so a balancer would send it clients, but it could serve neither that application's tables nor any export.

## The cause

The probe made its own list of conditions from a few fields of the status, and asked only whether a first version was being activated.

## The fix

`Readiness` owns the conditions, and requires every active version to be one that the node holds. The node looks every 100 ms.

## The test

`ReadinessTest.aNodeThatLacksActiveJarsIsNotReadyAndNamesEach`.
