package io.stillframe.examples.payments;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.client.StillframeClient;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import java.time.Duration;
import java.util.List;

/** Accounts, and payments between them. A payment is one write, so the balances add up to 0 in every backup. */
final class Ledger {
    /** Money enters and leaves through this account, the only one that may go below zero. */
    static final String OUTSIDE = "outside";

    /** For how long a caller may repeat a payment. After that its key expires, and nothing has to sweep it up. */
    static final Duration KEY_LIFETIME = Duration.ofHours(24);

    private static final long ABSENT = 0;

    private final StillframeClient client;
    private final Lifetime keyLifetime;

    record Payment(String from, String to, long cents) {}

    record Receipt(Payment payment, boolean approved) {}

    Ledger(StillframeClient client, Duration keyLifetime) {
        this.keyLifetime = Lifetime.of(keyLifetime);
        this.client = client;
    }

    long balance(String account) {
        byte[] digits = client.get(balanceKey(account)).value();
        return digits == null ? 0 : Long.parseLong(new String(digits, UTF_8));
    }

    /**
     * Until the idempotency key expires, a repeat changes nothing and returns the first receipt, so after any failure,
     * UNKNOWN included, the caller just calls again.
     */
    Receipt pay(String idempotencyKey, Payment payment) {
        Key receiptKey = Key.of("payment/" + idempotencyKey);
        Receipt approved = new Receipt(payment, true);
        if (transfer(receiptKey, approved)) {
            return approved;
        }
        // Either the money was short, or the key has a receipt. This write changes nothing in the second case.
        Receipt declined = new Receipt(payment, false);
        Step decline = new Step.Set(receiptKey, Json.toBytes(declined), Step.When.IF_ABSENT, null, true, keyLifetime);
        byte[] earlier = client.write(new Write(List.of(), List.of(decline), false))
                .results()
                .getFirst()
                .value();
        return earlier == null ? declined : Json.fromBytes(earlier, Receipt.class);
    }

    /** It reads nothing first, so payments to one busy account do not have to take turns. */
    private boolean transfer(Key receiptKey, Receipt receipt) {
        Payment payment = receipt.payment();
        Condition isNew = new Condition.HasVersion(receiptKey, ABSENT);
        Condition isCovered = new Condition.AtLeast(balanceKey(payment.from()), payment.cents());
        List<Step> steps = List.of(
                new Step.Increment(balanceKey(payment.from()), -payment.cents()),
                new Step.Increment(balanceKey(payment.to()), payment.cents()),
                Step.put(receiptKey, Json.toBytes(receipt), keyLifetime));
        List<Condition> conditions = payment.from().equals(OUTSIDE) ? List.of(isNew) : List.of(isNew, isCovered);
        return client.write(new Write(conditions, steps, false)).applied();
    }

    private static Key balanceKey(String account) {
        return Key.of("balance/" + account);
    }
}
