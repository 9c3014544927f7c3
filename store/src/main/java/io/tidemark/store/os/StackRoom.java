package io.tidemark.store.os;

import com.google.common.base.Throwables;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/**
 * Makes a stack that is nearly full overflow at once, before anything shared is touched. Java can
 * throw {@link StackOverflowError} at any call, also between the steps of a change or inside the
 * release of a lock. So each way into the store from an application's code asks for room first.
 *
 * <p>It calls a generated method that has thousands of local variables. Even in compiled code, the
 * JVM checks that the interpreter's frame would fit, which takes one store for each page. A
 * recursion that goes as deep takes 400 times as long (journal/stack-room.md).
 */
public final class StackRoom {
  /** For one operation of a transaction or a snapshot, with any classes that it has to load. */
  public static final StackRoom READ = new StackRoom(64 << 10);

  /** For running transactions, whose operations each ask for {@link #READ} further down. */
  public static final StackRoom RUN = new StackRoom(96 << 10);

  /** No constant to the compiler, so the wide frame is never inlined into its callers. */
  private final MethodHandle wideMethod;

  private StackRoom(int bytes) {
    var type = MethodType.methodType(void.class, Object.class);
    int lastSlot = bytes / Long.BYTES;
    // The check for null is a place at which compiled code may return to the interpreter.
    byte[] wideClass =
        ClassFile.of()
            .build(
                ClassDesc.of(StackRoom.class.getName() + "Frame"),
                members ->
                    members.withMethodBody(
                        "enter",
                        type.describeConstable().orElseThrow(),
                        ClassFile.ACC_STATIC,
                        code ->
                            code.aload(0)
                                .astore(lastSlot)
                                .aload(lastSlot)
                                .invokevirtual(
                                    ConstantDescs.CD_Object,
                                    "getClass",
                                    MethodTypeDesc.of(ConstantDescs.CD_Class))
                                .pop()
                                .return_()));
    try {
      var defined = MethodHandles.lookup().defineHiddenClass(wideClass, true);
      wideMethod = defined.findStatic(defined.lookupClass(), "enter", type);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot define the method that measures the stack", e);
    }
  }

  /** Throws {@link StackOverflowError} unless this thread's stack has so much room. */
  public void require() {
    try {
      wideMethod.invokeExact((Object) this);
    } catch (Throwable e) {
      Throwables.throwIfUnchecked(e);
      throw new IllegalStateException(e);
    }
  }
}
