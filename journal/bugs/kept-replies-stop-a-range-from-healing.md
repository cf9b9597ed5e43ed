# Large receipts kept a range from being rebuilt

**Found by** the testers of storage and stress, in 0.5.0.

**How it showed.** While ten clients swapped 15 KB values, a dead node's replica was never rebuilt.

**Cause.** A copy's offer carried all receipts, up to 4 MiB for each client. Over 24 MiB the frame was dropped without a word.

**Fix.** The 4 MiB now bound the range. Once every node runs 0.6.0, receipts follow the offer in parts of 512 KiB, so their
number does not matter either.

**Test.** `RetryTest.aRangeIsCopiedInSmallMessagesHoweverManyReceiptsItHas`.

**Cost.** One more round trip for the copy of a range that has receipts.
