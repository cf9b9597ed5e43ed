package io.stillframe.workload;

import io.stillframe.workload.Transfer.Posting;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One thread's transfers between any accounts. Each fails with {@link WrongAnswer} if it overdraws its payer. */
final class Bank {
    private static final int AMOUNT_MAX = 100;
    private static final int FEE = 1;

    private final Run run;
    private final KeyChooser chooser;

    Bank(Run run, KeyChooser chooser) {
        this.run = run;
        this.chooser = chooser;
    }

    CompletableFuture<?> pay(Driver driver, boolean withFee) {
        long payer = chooser.loaded();
        long amount = 1L + chooser.below(AMOUNT_MAX);
        Posting debit = new Posting(run.keys.funds(payer), -amount - (withFee ? FEE : 0));
        Posting credit = new Posting(run.keys.funds(otherThan(payer)), amount);
        Transfer transfer =
                new Transfer(withFee ? List.of(debit, credit, new Posting(Keys.FEES, FEE)) : List.of(debit, credit));
        return driver.pay(transfer).thenAccept(left -> {
            if (left.orElse(0) < -Transfer.OPENING_BALANCE) {
                throw new WrongAnswer(debit.key(), "is overdrawn, at " + left.getAsLong());
            }
        });
    }

    private long otherThan(long account) {
        long other = chooser.loaded();
        return other == account ? (account + 1) % run.data.keys : other;
    }
}
