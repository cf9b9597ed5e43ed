package io.stillframe.examples.payments;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.client.StillframeClient;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import java.util.List;

/** Accounts and their payments. An account's keys share a {tag}, so one write can change them together. */
final class Ledger {
    private static final int ATTEMPTS_MAX = 100;

    private final StillframeClient client;

    /** What became of a payment, and the balance that it left. */
    record Receipt(long cents, boolean approved, long balance) {}

    Ledger(StillframeClient client) {
        this.client = client;
    }

    long balance(String account) {
        return centsIn(client.get(balanceKey(account)));
    }

    /**
     * Adds to the balance, or takes from it if {@code cents} is negative. A repeat with the same idempotency key changes
     * nothing and returns the first receipt, so after any failure, UNKNOWN included, the caller just calls again.
     */
    Receipt pay(String account, String idempotencyKey, long cents) {
        Key receiptKey = Key.of("{acct:" + account + "}payment:" + idempotencyKey);
        for (int attempt = 0; attempt < ATTEMPTS_MAX; attempt++) {
            List<Version> read = client.multiGet(List.of(receiptKey, balanceKey(account)));
            byte[] earlier = read.getFirst().value();
            if (earlier != null) {
                return Json.fromBytes(earlier, Receipt.class);
            }
            Version balance = read.getLast();
            Receipt receipt = decide(centsIn(balance), cents);
            if (commit(receiptKey, receipt, balance)) {
                return receipt;
            }
        }
        throw new StillframeException(ErrorCode.OVERLOADED, "the account is too busy; try again");
    }

    private static Receipt decide(long balance, long cents) {
        long after = Math.addExact(balance, cents);
        return after < 0 ? new Receipt(cents, false, balance) : new Receipt(cents, true, after);
    }

    /** Returns false, having written nothing, if the receipt or the balance has been written since the read. */
    private boolean commit(Key receiptKey, Receipt receipt, Version balanceRead) {
        List<Condition> unchanged = List.of(
                new Condition.HasVersion(receiptKey, 0),
                new Condition.HasVersion(balanceRead.key(), balanceRead.isLive() ? balanceRead.timestamp() : 0));
        List<Step> steps = List.of(
                Step.put(receiptKey, Json.toBytes(receipt)),
                Step.put(balanceRead.key(), Long.toString(receipt.balance()).getBytes(UTF_8)));
        return client.write(new Write(unchanged, steps, false)).applied();
    }

    private static Key balanceKey(String account) {
        return Key.of("{acct:" + account + "}balance");
    }

    private static long centsIn(Version balance) {
        byte[] digits = balance.value();
        return digits == null ? 0 : Long.parseLong(new String(digits, UTF_8));
    }
}
