# At a low transfer rate no copy of large values ended

**Found by** the tester of stress, in 0.5.0.

**How it showed.** At 384 KiB a second, four ranges with values of 4 MB were copied again and again.

**Cause.** A sender serves its copies in turn. A receiver that heard nothing for 30 s forgot its copy, and refused the next
part.

**Fix.** The receiver also waits for as long as the rate can keep a part at its sender.

**Tests.** `SlowCopyTest.copiesOfLargeValuesEndAtALowRate`.

**Wrong guesses.** The first fix took the rate from the receiver's own pace, which the setting does not limit.

**A bug that it brought.** A copy that its sender had given up, as over damage, then blocked the next for minutes at a low rate.
`LatentDamageTest` caught it. The longer wait now ends as soon as another copy of the range is offered.

**Rejected.** Dropping a copy once its sender no longer leads. A copy is meant to outlast a lease move, and a sender can also give
one up while it still leads. A second offer shows both.

**Cost.** At a low rate, a copy that a living sender has abandoned keeps its memory for up to five minutes.
