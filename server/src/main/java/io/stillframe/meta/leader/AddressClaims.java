package io.stillframe.meta.leader;

import io.stillframe.meta.Admin;
import io.stillframe.meta.Join;
import io.stillframe.meta.Member;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.calls.Internal;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.StillframeException;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Calls an address before it changes hands. A machine that has been replaced may still advertise its old one, and would
 * otherwise take it from its successor whenever that is away.
 */
final class AddressClaims {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Members members;
    private final RpcCaller caller;

    AddressClaims(Members members, RpcCaller caller) {
        this.members = members;
        this.caller = caller;
    }

    CompletableFuture<Void> check(Internal.Report report) {
        Member known = members.get(report.node());
        boolean claims = known.state() == NodeStatus.State.REPLACED
                || (known.state().mayReturn() && !known.address().equals(report.address()));
        return claims ? requireAt(report.address(), report.node()) : CompletableFuture.completedFuture(null);
    }

    CompletableFuture<Void> check(Join request) {
        boolean claims = members.all().stream()
                .anyMatch(member -> member.state().mayReturn()
                        && member.address().equals(request.address())
                        && !member.token().equals(request.token()));
        return claims ? requireAt(request.address(), RangeDescriptor.NO_NODE) : CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<Void> requireAt(String address, int node) {
        return caller.call(address, new Admin.Describe(), TIMEOUT)
                .exceptionally(failure -> {
                    throw refusal(address, Futures.messageOf(failure));
                })
                .thenAccept(found -> {
                    if (found.id() != node) {
                        throw refusal(address, "another node answers there");
                    }
                });
    }

    private static StillframeException refusal(String address, String reason) {
        return new StillframeException(
                ErrorCode.OVERLOADED,
                "this node is not reached at " + address + ", which it advertises (" + reason + ")");
    }
}
