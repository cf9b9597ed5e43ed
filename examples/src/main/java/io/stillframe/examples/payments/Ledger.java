package io.stillframe.examples.payments;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.client.StillframeClient;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import java.util.List;
import java.util.Objects;

/** Accounts, and payments between them. A payment is one write, so the balances add up to 0 in every backup. */
final class Ledger {
    /** Money enters and leaves through this account, the only one that may go below zero. */
    static final String OUTSIDE = "outside";

    private static final long ABSENT = 0;

    private final StillframeClient client;

    record Payment(String from, String to, long cents) {}

    record Receipt(Payment payment, boolean approved) {}

    Ledger(StillframeClient client) {
        this.client = client;
    }

    long balance(String account) {
        byte[] digits = client.get(balanceKey(account)).value();
        return digits == null ? 0 : Long.parseLong(new String(digits, UTF_8));
    }

    /**
     * A repeat with the same idempotency key changes nothing and returns the first receipt, so after any failure,
     * UNKNOWN included, the caller just calls again.
     */
    Receipt pay(String idempotencyKey, Payment payment) {
        Key receiptKey = Key.of("payment/" + idempotencyKey);
        Receipt approved = new Receipt(payment, true);
        if (transfer(receiptKey, approved)) {
            return approved;
        }
        // Either the money was short, or the key has a receipt. This write changes nothing in the second case.
        client.putIfVersion(receiptKey, Json.toBytes(new Receipt(payment, false)), ABSENT);
        return Json.fromBytes(Objects.requireNonNull(client.get(receiptKey).value()), Receipt.class);
    }

    /** It reads nothing first, so payments to one busy account do not have to take turns. */
    private boolean transfer(Key receiptKey, Receipt receipt) {
        Payment payment = receipt.payment();
        Condition isNew = new Condition.HasVersion(receiptKey, ABSENT);
        Condition isCovered = new Condition.AtLeast(balanceKey(payment.from()), payment.cents());
        List<Step> steps = List.of(
                new Step.Increment(balanceKey(payment.from()), -payment.cents()),
                new Step.Increment(balanceKey(payment.to()), payment.cents()),
                Step.put(receiptKey, Json.toBytes(receipt)));
        List<Condition> conditions = payment.from().equals(OUTSIDE) ? List.of(isNew) : List.of(isNew, isCovered);
        return client.write(new Write(conditions, steps, false)).applied();
    }

    private static Key balanceKey(String account) {
        return Key.of("balance/" + account);
    }
}
