package com.example.settlement;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.Tables;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.txn.Result;
import java.util.List;
import org.junit.jupiter.api.AutoClose;

/** The ledger and both applications in an embedded store. */
abstract class Network {
  @AutoClose
  final EmbeddedStore store = EmbeddedStore.inMemory(new Ledger(), new Pvp(), new PaymentQueue());

  /** Everybody but "operator" is a member. */
  static Principal principal(String name) {
    return new Principal(name, name.equals("operator") ? Role.OPERATOR : Role.MEMBER);
  }

  static Open account(String name, String currency, long balance) {
    return new Open(List.of(new Open.NewAccount(name, currency, balance, null)));
  }

  /** Returns the reason for a decline, or else the result's JSON, which may be empty. */
  String call(String caller, String procedure, Object arguments) {
    Result result = store.call(principal(caller), procedure, arguments).result();
    store.commit();
    return result instanceof Result.Declined declined ? declined.reason() : result.json().asUtf8();
  }

  void assertForbidden(String caller, String procedure, Object arguments) {
    var refusal = assertThrows(TidemarkException.class, () -> call(caller, procedure, arguments));
    assertEquals(ErrorCode.FORBIDDEN, refusal.code());
  }

  long available(String account, String currency) {
    return store.get(Tables.AVAILABLE, Keys.balance(account, currency)).asLong();
  }
}
