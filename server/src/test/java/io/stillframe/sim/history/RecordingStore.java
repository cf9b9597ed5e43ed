package io.stillframe.sim.history;

import io.stillframe.protocol.Version;
import io.stillframe.storage.Store;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;

/** Tells the ledger of each version that a store commits, and otherwise leaves the store as it is. */
public final class RecordingStore {
    private RecordingStore() {}

    public static Store wrap(Store store, Ledger ledger) {
        return intercept(
                Store.class,
                store,
                (_, _, result) -> result instanceof Store.Batch batch ? wrap(batch, ledger) : result);
    }

    private static Store.Batch wrap(Store.Batch batch, Ledger ledger) {
        List<Version> versions = new ArrayList<>();
        return intercept(Store.Batch.class, batch, (method, arguments, result) -> {
            if (method.getName().equals("put")) {
                versions.add((Version) arguments[0]);
            } else if (method.getName().equals("commit")) {
                versions.forEach(ledger::add);
            }
            return result;
        });
    }

    private interface AfterCall {
        Object apply(Method method, Object[] arguments, Object result);
    }

    private static <T> T intercept(Class<T> type, T target, AfterCall afterCall) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        return afterCall.apply(method, arguments, method.invoke(target, arguments));
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }
}
