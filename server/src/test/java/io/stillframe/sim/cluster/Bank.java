package io.stillframe.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.environment.NodeMemory;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.sim.history.Ledger;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Accounts that start empty, and may each be overdrawn up to a limit. The history proves every scan and backup equal to
 * the ledger at its timestamp, so money adds up in all of them if it does at every moment of the ledger.
 */
final class Bank {
    static final long CREDIT_LIMIT = 1L << 40;

    private Bank() {}

    /** Puts most accounts in ranges of their own from the start. */
    static void spread(World world, Terminal terminal) {
        List<Key> starts = world.keys().accounts.stream()
                .filter(_ -> world.simulator().chance(0.7))
                .toList();
        if (!starts.isEmpty()) {
            terminal.call(new Admin.SplitRanges(starts));
        }
    }

    static List<Teller> open(World world, List<Application> listeners) {
        int tellers = world.shape().has(Extra.BANK) ? world.simulator().random().nextInt(2, 4) : 0;
        return IntStream.rangeClosed(1, tellers)
                .mapToObj(number -> new Teller(world, "teller" + number, listeners))
                .toList();
    }

    static void requireBalanced(World world) {
        Map<Long, Long> madeAt = new TreeMap<>();
        for (Key account : world.keys().accounts) {
            long before = 0;
            for (Version version : world.ledger().all(new Span(account, account.next()))) {
                long balance = Long.parseLong(new String(version.value(), UTF_8));
                assertThat(balance)
                        .as("the balance in %s", Ledger.describe(version))
                        .isGreaterThanOrEqualTo(-CREDIT_LIMIT);
                madeAt.merge(version.timestamp(), balance - before, Long::sum);
                before = balance;
            }
        }
        madeAt.forEach((timestamp, made) ->
                assertThat(made).as("the money made at %d", timestamp).isZero());
    }

    /** Call it on a healed cluster without clients. */
    static void requireNothingUnfinished(World world, List<Host> hosts) {
        world.simulator()
                .await(
                        "every hold and decision to end",
                        Terminal.PATIENCE,
                        () -> hosts.stream()
                                .map(Host::process)
                                .allMatch(process -> !process.isAlive()
                                        || process.memory()
                                                        .budget(NodeMemory.Share.TRANSACTIONS)
                                                        .heldBytes()
                                                == 0));
    }
}
