package io.stillframe.gateway;

import io.stillframe.environment.NodeMemory;
import io.stillframe.flow.Account;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * What one connection holds of the node's budgets, and so what it may go on to do. Only its loop uses it.
 *
 * <p>Small commands are slowed and large ones refused. A pipeline of small commands stops being read, which its client
 * hardly notices. Large ones would wait in the socket for seconds, unseen, and might be refused after all. Counts
 * reach the shared budgets once for a batch of commands, since all loops contend for them. See
 * journal/memory-budgets.md.
 */
final class ConnectionMemory {
    /** Commands and replies up to this size pass whatever the budgets say. The limit on connections pays for that. */
    static final int TINY_BYTES = 4 << 10;

    private static final int SMALL_COMMAND_BYTES = 64 << 10;

    /** Its task, its lane, its reply's slot, and its operation in the client. */
    private static final int BYTES_PER_COMMAND = 512;

    /** A key's step, its place in the client's order of writes, and its result. */
    private static final int BYTES_PER_KEY = 192;

    private final GatewayState gateway;
    private final NodeMemory node;
    private final GatewayState.CommandBudgets budgets;
    private final Account small;
    private final Account large;
    private final Account replies;
    private final Account output;

    /** A request that is still arriving, and a transaction that is still open. */
    private long gatheredBytes;

    private long runningSmallBytes;
    private long runningLargeBytes;
    private boolean refusedLarge;

    /** What a running command holds. */
    record Charge(long bytes, boolean large) {}

    ConnectionMemory(GatewayState gateway, Role role) {
        this.gateway = gateway;
        node = gateway.limits().memory();
        budgets = gateway.commands(role);
        small = new Account(budgets.small());
        large = new Account(budgets.large());
        replies = new Account(node.budget(NodeMemory.Share.REPLIES));
        output = new Account(gateway.output());
    }

    /** Whether another command may start while earlier ones are unanswered. */
    boolean mayPipeline() {
        return small.hasRoom() && replies.hasRoom() && output.hasRoom();
    }

    /** Counts a request or transaction that has grown to this size, or says why it must be dropped. */
    @Nullable
    Refusal gather(long bytes) {
        if (bytes <= TINY_BYTES) {
            return null;
        }
        // Words take more room than the request that they become.
        if (bytes > 2 * node.requestBytesMax()) {
            return tooLarge();
        }
        reportCommands(bytes);
        MemoryBudget budget = budgetFor(bytes);
        if (budget.heldBytes() - bytes < budget.limitBytes()) {
            return null;
        }
        refusedLarge |= isLarge(bytes);
        return Refusal.outOfMemory();
    }

    /** Whether the budget that holds a transaction of this size is over half full. */
    boolean isScarce(long transactionBytes) {
        MemoryBudget budget = budgetFor(transactionBytes);
        return budget.heldBytes() > budget.limitBytes() / 2;
    }

    /** Charges a command for its words, their copy in a frame, and its keys. Throws {@link Refusal}. */
    Charge start(long wordBytes, int keys, long stillGatheredBytes) {
        long bytes = BYTES_PER_COMMAND + 2 * wordBytes + (long) BYTES_PER_KEY * keys;
        if (!isLarge(wordBytes)) {
            runningSmallBytes += bytes;
            return new Charge(bytes, false);
        }
        if (keys > node.requestKeysMax()) {
            throw tooLarge();
        }
        reportCommands(stillGatheredBytes);
        if (!large.tryTake(bytes)) {
            refusedLarge = true;
            throw Refusal.outOfMemory();
        }
        runningLargeBytes += bytes;
        return new Charge(bytes, true);
    }

    /** Whether a large command has been refused for lack of memory since this was last asked. */
    boolean takeRefusedLarge() {
        boolean refused = refusedLarge;
        refusedLarge = false;
        return refused;
    }

    /** A command holds its memory until it ends, even if its connection has closed. */
    void finish(Charge charge) {
        if (charge.large()) {
            runningLargeBytes -= charge.bytes();
            reportCommands(gatheredBytes);
        } else {
            runningSmallBytes -= charge.bytes();
        }
    }

    /**
     * Whether a large reply may be kept. Commands that were under way when a slow reader's pipeline stopped still get
     * their replies, but the last quarter of the buffers is for connections that hold little.
     */
    boolean hasRoomForReply() {
        MemoryBudget buffers = gateway.output();
        return replies.hasRoom() && (output.hasRoom() || buffers.heldBytes() < buffers.limitBytes() / 4 * 3);
    }

    void report(long gathered, long replyBytes, long socketBytes) {
        reportCommands(gathered);
        replies.setHeldBytes(replyBytes);
        output.setHeldBytes(socketBytes);
    }

    private void reportCommands(long gathered) {
        gatheredBytes = gathered;
        small.setHeldBytes(runningSmallBytes + (isLarge(gathered) || gathered <= TINY_BYTES ? 0 : gathered));
        large.setHeldBytes(runningLargeBytes + (isLarge(gathered) ? gathered : 0));
    }

    private MemoryBudget budgetFor(long wordBytes) {
        return isLarge(wordBytes) ? budgets.large() : budgets.small();
    }

    private Refusal tooLarge() {
        return new Refusal(ErrorCode.TOOLARGE, node.tooLarge());
    }

    private static boolean isLarge(long wordBytes) {
        return wordBytes > SMALL_COMMAND_BYTES;
    }
}
