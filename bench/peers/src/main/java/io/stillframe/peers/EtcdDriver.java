package io.stillframe.peers;

import com.google.common.util.concurrent.FutureCallback;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.Compare;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.KeyValue;
import io.etcd.jetcd.api.PutRequest;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.RangeResponse;
import io.etcd.jetcd.api.RequestOp;
import io.etcd.jetcd.api.TxnRequest;
import io.etcd.jetcd.api.TxnResponse;
import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.stillframe.net.Addresses;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Loop;
import io.stillframe.workload.Driver;
import io.stillframe.workload.Transfer;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/** One gRPC connection to one member of etcd. Reads are linearizable, and revisions serve as timestamps. */
final class EtcdDriver implements BulkLoader.Target {
    private final Loop loop;
    private final ManagedChannel channel;
    private final KVGrpc.KVFutureStub stub;

    EtcdDriver(Loop loop, List<String> addresses, int index) {
        this.loop = loop;
        InetSocketAddress address = Addresses.parse(addresses.get(index % addresses.size()));
        channel = NettyChannelBuilder.forAddress(new InetSocketAddress(address.getHostString(), address.getPort()))
                .usePlaintext()
                .directExecutor()
                .disableRetry()
                .build();
        stub = KVGrpc.newFutureStub(channel);
    }

    @Override
    public CompletableFuture<Version> get(Key key) {
        return onLoop(stub.range(getRequest(key))).thenApply(response -> version(key, response));
    }

    @Override
    public CompletableFuture<Long> put(Key key, byte[] value) {
        return onLoop(stub.put(putRequest(key, value).build()))
                .thenApply(response -> response.getHeader().getRevision());
    }

    /**
     * etcd has no increment, and a loop of compare-and-swap would collapse on one key. But it counts each key's writes,
     * which is the fastest counter that it can offer.
     */
    @Override
    public CompletableFuture<Long> increment(Key key) {
        return onLoop(stub.put(putRequest(key, new byte[0]).setPrevKv(true).build()))
                .thenApply(response -> response.getPrevKv().getVersion() + 1);
    }

    /** Reads the balances, writes them if none has changed, and otherwise starts again from what that write found. */
    @Override
    public CompletableFuture<OptionalLong> pay(Transfer transfer) {
        TxnRequest read =
                TxnRequest.newBuilder().addAllSuccess(readsOf(transfer)).build();
        return onLoop(stub.txn(read)).thenCompose(found -> payFrom(found, transfer));
    }

    private CompletableFuture<OptionalLong> payFrom(TxnResponse found, Transfer transfer) {
        long funds =
                Driver.integer(version(transfer.payer(), found.getResponses(0).getResponseRange())
                        .value());
        if (funds < transfer.balanceNeeded()) {
            return CompletableFuture.completedFuture(OptionalLong.empty());
        }
        TxnRequest.Builder write = TxnRequest.newBuilder().addAllFailure(readsOf(transfer));
        for (int i = 0; i < transfer.postings().size(); i++) {
            Transfer.Posting posting = transfer.postings().get(i);
            Version before = version(posting.key(), found.getResponses(i).getResponseRange());
            String after = Long.toString(Driver.integer(before.value()) + posting.amount());
            write.addCompareBuilder()
                    .setKey(ByteString.copyFrom(posting.key().bytes()))
                    .setTarget(Compare.CompareTarget.MOD)
                    .setModRevision(before.timestamp());
            write.addSuccessBuilder()
                    .setRequestPut(putRequest(posting.key(), after.getBytes(StandardCharsets.US_ASCII)));
        }
        OptionalLong left =
                OptionalLong.of(funds + transfer.postings().getFirst().amount());
        return onLoop(stub.txn(write.build()))
                .thenCompose(response -> response.getSucceeded()
                        ? CompletableFuture.completedFuture(left)
                        : payFrom(response, transfer));
    }

    private static List<RequestOp> readsOf(Transfer transfer) {
        return transfer.postings().stream()
                .map(posting -> RequestOp.newBuilder()
                        .setRequestRange(getRequest(posting.key()))
                        .build())
                .toList();
    }

    private static RangeRequest getRequest(Key key) {
        return RangeRequest.newBuilder()
                .setKey(ByteString.copyFrom(key.bytes()))
                .build();
    }

    @Override
    public CompletableFuture<Long> putAll(SortedMap<Key, byte[]> values) {
        TxnRequest.Builder request = TxnRequest.newBuilder();
        values.forEach((key, value) -> request.addSuccessBuilder().setRequestPut(putRequest(key, value)));
        return onLoop(stub.txn(request.build()))
                .thenApply(response -> response.getHeader().getRevision());
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }

    private static PutRequest.Builder putRequest(Key key, byte[] value) {
        return PutRequest.newBuilder().setKey(ByteString.copyFrom(key.bytes())).setValue(ByteString.copyFrom(value));
    }

    private static Version version(Key key, RangeResponse response) {
        if (response.getKvsCount() == 0) {
            return Version.absent(key);
        }
        KeyValue found = response.getKvs(0);
        return new Version(key, found.getModRevision(), found.getValue().toByteArray());
    }

    private <T> CompletableFuture<T> onLoop(ListenableFuture<T> call) {
        CompletableFuture<T> outcome = new CompletableFuture<>();
        FutureCallback<T> callback = new FutureCallback<>() {
            @Override
            public void onSuccess(T response) {
                outcome.complete(response);
            }

            @Override
            public void onFailure(Throwable failure) {
                outcome.completeExceptionally(new StillframeException(ErrorCode.UNKNOWN, failure.toString()));
            }
        };
        Futures.addCallback(call, callback, loop);
        return outcome;
    }
}
