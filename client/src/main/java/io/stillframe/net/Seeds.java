package io.stillframe.net;

import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Where a client first looks for a cluster. A connection to a name goes to just one of its addresses, whose node may be
 * frozen or know nothing, so the others are seeds too. Only for use on the loop.
 */
public final class Seeds {
    private final Network network;
    private final Loop loop;
    private final List<String> given;
    private final Map<String, List<String>> behind = new HashMap<>();
    private final Set<String> underWay = new HashSet<>();
    private List<String> addresses;

    public Seeds(Network network, Loop loop, List<String> given) {
        this.network = network;
        this.loop = loop;
        this.given = given;
        addresses = given;
    }

    /** Those that were given, and then what those with several addresses last stood for. */
    public List<String> addresses() {
        return addresses;
    }

    /** Looks the names up again. Each takes effect as its answer comes, so nobody needs to wait for one that hangs. */
    public CompletableFuture<?> refresh() {
        return Futures.all(
                given.stream().filter(underWay::add).map(this::lookUp).toList());
    }

    private CompletableFuture<Boolean> lookUp(String name) {
        return network.addressesOf(name, loop).handle((found, failure) -> {
            behind.put(name, failure == null && found.size() > 1 ? found : List.of());
            addresses = Stream.concat(
                            given.stream(),
                            given.stream().flatMap(each -> behind.getOrDefault(each, List.of()).stream()))
                    .toList();
            return underWay.remove(name);
        });
    }
}
