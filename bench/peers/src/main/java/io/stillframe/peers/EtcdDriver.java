package io.stillframe.peers;

import com.google.common.util.concurrent.FutureCallback;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.KeyValue;
import io.etcd.jetcd.api.PutRequest;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.RangeResponse;
import io.etcd.jetcd.api.TxnRequest;
import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.stillframe.net.Addresses;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Loop;
import java.net.InetSocketAddress;
import java.util.List;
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
        RangeRequest request = RangeRequest.newBuilder()
                .setKey(ByteString.copyFrom(key.bytes()))
                .build();
        return onLoop(stub.range(request)).thenApply(response -> version(key, response));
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
