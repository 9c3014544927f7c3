# A member whose credit was cut could read any account's funds

Kind: security. State: fixed.

## Who found it

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

A `check_net` debited 2^63 − 1 from an overdrawn account, and credited nearly all of it to another bank's. The answer was `overflow`, and the account that it named told whether a guess was too low. Fifty queries gave the balance.

## The cause

`check_net` had its own copy of the rules. It took a debit below −2^63 for an overflow and not for a lack of funds, so nothing hid the overflow of the credit.
It also told any caller of an application how short an account was that only the application may debit.

## The fix

`NettingTrial` takes the verdict from an attempt at the real netting. It names an account for an overflow only if every debit is covered, and lists only the shortfalls that the caller may see.
The first try forgot that a debit of an account which does not exist is not covered either. The random test found that.

## The test

`RandomNettingsTest.noAnswerToAMemberDependsOnABalanceThatItMayNotRead`, and `GoverningTheLedgerTest.aCheckThroughAnApplicationTellsNoStrangerHowShortAnAccountIs`.
