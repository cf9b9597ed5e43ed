package io.stillframe.examples.payments;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.stillframe.examples.Clients;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.StillframeException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The ledger over HTTP. It keeps no state, so any number of these can serve the same accounts. */
public final class PaymentsService implements AutoCloseable {
    private static final int DEFAULT_PORT = 8080;
    private static final String NAME = "([\\w-]{1,64})";
    private static final Pattern BALANCE = Pattern.compile("GET /accounts/" + NAME);
    private static final Pattern PAYMENT =
            Pattern.compile("PUT /payments/" + NAME + "\\?from=" + NAME + "&to=" + NAME + "&cents=(\\d{1,12})");

    private final Ledger ledger;
    private final HttpServer server;

    private record Answer(int status, Object body) {
        static Answer error(int status, String message) {
            return new Answer(status, Map.of("error", message));
        }
    }

    PaymentsService(Ledger ledger, int port) throws IOException {
        this.ledger = ledger;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        server.createContext("/", this::handle);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
    }

    public static void main(String[] args) throws IOException {
        int port = args.length == 0 ? DEFAULT_PORT : Integer.parseInt(args[0]);
        System.out.println("Serving "
                + new PaymentsService(new Ledger(Clients.fromEnvironment(), Ledger.KEY_LIFETIME), port).url());
    }

    String url() {
        return "http://localhost:" + server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            Answer answer = answer(exchange.getRequestMethod() + " " + exchange.getRequestURI());
            byte[] body = Json.toBytes(answer.body());
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(answer.status(), body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private Answer answer(String request) {
        Matcher balance = BALANCE.matcher(request);
        Matcher payment = PAYMENT.matcher(request);
        try {
            if (balance.matches()) {
                return new Answer(200, Map.of("balance", ledger.balance(balance.group(1))));
            }
            if (payment.matches()) {
                return pay(
                        payment.group(1),
                        new Ledger.Payment(payment.group(2), payment.group(3), Long.parseLong(payment.group(4))));
            }
            return Answer.error(400, "use GET /accounts/ID or PUT /payments/KEY?from=ID&to=ID&cents=N");
        } catch (StillframeException e) {
            return Answer.error(503, e.code() + " " + e.getMessage());
        }
    }

    private Answer pay(String idempotencyKey, Ledger.Payment payment) {
        if (payment.from().equals(payment.to())) {
            return Answer.error(400, "an account cannot pay itself");
        }
        Ledger.Receipt receipt = ledger.pay(idempotencyKey, payment);
        if (!receipt.payment().equals(payment)) {
            return Answer.error(409, "this key was used for another payment");
        }
        return new Answer(receipt.approved() ? 200 : 402, receipt);
    }
}
