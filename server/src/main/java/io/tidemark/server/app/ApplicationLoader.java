package io.tidemark.server.app;

import com.google.errorprone.annotations.DoNotCall;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.net.JarURLConnection;
import java.net.URL;
import java.net.URLClassLoader;
import java.security.CodeSource;
import java.util.Set;
import java.util.jar.Manifest;
import java.util.stream.StreamSupport;

/**
 * Loads an application's jars, and makes their calls of {@code System.exit}, {@code Runtime.exit}
 * and {@code Runtime.halt} throw. A call that ended one node would be resent and end the next, and
 * it would leave {@link CallQuarantine} no time to name it. This guards against a mistake, such as
 * a library that exits on bad input. It is no sandbox: reflection and native code get past it.
 */
public final class ApplicationLoader extends URLClassLoader {
  private static final Set<String> EXITS =
      Set.of("java/lang/System.exit", "java/lang/Runtime.exit", "java/lang/Runtime.halt");
  private static final ClassDesc SELF = ClassDesc.of(ApplicationLoader.class.getName());

  static {
    registerAsParallelCapable();
  }

  ApplicationLoader(URL[] jars, ClassLoader release) {
    super("applications", jars, release);
  }

  /** What an application calls in place of {@code System.exit}. */
  @DoNotCall("Only rewritten classes call it")
  public static void refuseExit(int status) {
    throw new IllegalStateException("an application may not end its node, with status " + status);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    var resolver =
        ClassHierarchyResolver.defaultResolver()
            .orElse(ClassHierarchyResolver.ofResourceParsing(this));
    var files = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(resolver));
    ClassModel model = files.parse(read(name));
    if (StreamSupport.stream(model.constantPool().spliterator(), false)
        .noneMatch(entry -> entry instanceof MemberRefEntry member && isExit(member))) {
      return super.findClass(name);
    }
    byte[] safe =
        files.transformClass(
            model, ClassTransform.transformingMethodBodies(ApplicationLoader::replaceExit));
    try {
      return defineLikeOriginal(name, safe);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  /**
   * All classes of a package must have the same signers, and those of a sealed one the same jar.
   */
  private Class<?> defineLikeOriginal(String name, byte[] code) throws IOException {
    if (!(findResource(fileOf(name)).openConnection() instanceof JarURLConnection original)) {
      return defineClass(name, code, 0, code.length);
    }
    original.setUseCaches(false);
    try (InputStream in = original.getInputStream()) {
      var _ = in.readAllBytes(); // Only then are its signers known.
      URL jar = original.getJarFileURL();
      Manifest manifest = original.getManifest();
      if (manifest != null && name.contains(".")) {
        try {
          definePackage(name.substring(0, name.lastIndexOf('.')), manifest, jar);
        } catch (IllegalArgumentException _) {
          // Another class of the package came first.
        }
      }
      var source = new CodeSource(jar, original.getJarEntry().getCodeSigners());
      return defineClass(name, code, 0, code.length, source);
    }
  }

  private static String fileOf(String name) {
    return name.replace('.', '/') + ".class";
  }

  private byte[] read(String name) throws ClassNotFoundException {
    try (InputStream in = getResourceAsStream(fileOf(name))) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      return in.readAllBytes();
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private static boolean isExit(MemberRefEntry member) {
    return EXITS.contains(member.owner().asInternalName() + "." + member.name().stringValue());
  }

  private static void replaceExit(CodeBuilder code, CodeElement element) {
    if (element instanceof InvokeInstruction call && isExit(call.method())) {
      code.invokestatic(
          SELF, "refuseExit", MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_int));
      if (call.opcode() != Opcode.INVOKESTATIC) {
        code.pop(); // The Runtime.
      }
    } else {
      code.with(element);
    }
  }
}
