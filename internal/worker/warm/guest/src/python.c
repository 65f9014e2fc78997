// Takes the place of Python's main function, which initializes the interpreter and then calls Py_RunMain. A template is saved
// between the two. So a job's program is run by Python's own code, with no frame of ours beneath it. ../template.py does the rest.
#if defined(SAVER) && defined(__x86_64__)
#include "saver.h"
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

// As much of CPython's interface as is the same in every version since 3.9. A PyConfig is not, so it is only words here.
typedef struct object object;
typedef struct { int failed; const char *function, *message; int exit_code; } status;
typedef struct { long words[256]; } config;
struct method { const char *name; object *(*function)(object *, object *); int flags; const char *doc; };
enum { FILE_INPUT = 257, METH_O = 8 };

#define PYTHON __attribute__((weak)) extern
PYTHON void PyConfig_InitPythonConfig(config *), PyConfig_Clear(config *), PyErr_Print(void), PyErr_Clear(void);
PYTHON status PyConfig_SetBytesArgv(config *, long, char **), PyConfig_Read(config *), Py_InitializeFromConfig(config *);
PYTHON config *_Py_GetConfig(void);
PYTHON int PySys_AddAuditHook(int (*)(const char *, object *, void *), void *);
PYTHON int Py_RunMain(void), Py_FinalizeEx(void), PyList_SetItem(object *, long, object *), PyObject_IsTrue(object *);
PYTHON object *PyDict_New(void), *PyDict_GetItemString(object *, const char *), *PySys_GetObject(const char *), *PyList_New(long),
    *PyRun_StringFlags(const char *, int, object *, object *, void *), *PyObject_CallFunction(object *, const char *, ...),
    *PyUnicode_FromWideChar(const wchar_t *, long), *PyUnicode_DecodeFSDefault(const char *), *PyBytes_FromString(const char *),
    *PyCFunction_NewEx(struct method *, object *, object *), *Py_BuildValue(const char *, ...), *PyEval_GetFrame(void);

static bool is_template; // and not a job
static object *script; // the globals of template.py
static object *function(const char *name) { return PyDict_GetItemString(script, name); }

// The names of the variables that compiled code has asked for, each with a newline before and after it.
static char asked[16 << 10] = "\n";

__attribute__((visibility("default"))) char *getenv(const char *name) {
    size_t length = strlen(name);
    if (is_template) {
        char *end = strchr(asked, '\0');
        if (end + length + 2 > asked + sizeof asked) refuse("a module reads too many variables");
        strcpy(stpcpy(end, name), "\n");
        if (strstr(asked, end - 1) < end - 1) *end = '\0';
    }
    for (char **variable = environ; length && variable && *variable; variable++)
        if (!strncmp(*variable, name, length) && (*variable)[length] == '=') return *variable + length + 1;
    return NULL;
}

// No library is preloaded into a process for which the two differ.
__attribute__((visibility("default"))) char *secure_getenv(const char *name) { return getenv(name); }

// numpy brings in OpenSSL, which at an exit frees its memory piece by piece, and so would copy 400 pages.
__attribute__((visibility("default"))) int __cxa_atexit(void (*handler)(void *), void *argument, void *library) {
    Dl_info found;
    if (is_template && dladdr(handler, &found) && found.dli_sname && !strcmp(found.dli_sname, "OPENSSL_cleanup")) return 0;
    return ((__typeof__(&__cxa_atexit))dlsym(RTLD_NEXT, "__cxa_atexit"))(handler, argument, library);
}

static bool parse(config *into, int argc, char **argv) {
    PyConfig_InitPythonConfig(into);
    return !PyConfig_SetBytesArgv(into, argc, argv).failed && !PyConfig_Read(into).failed;
}

// Where a PyConfig has argv, which is a length and a pointer, and run_command, which run_module and run_filename follow.
static int argv_at, run_at;
enum { ARGV_WORDS = 2, RUN_WORDS = 3 };

static int first_word_only_in(const config *one, const config *other) {
    for (size_t i = 0; i < sizeof one->words / sizeof *one->words; i++)
        if (one->words[i] && !other->words[i]) return i;
    refuse("this version of Python is not known");
}

static void find_fields(void) {
    config empty = {0}, unparsed = {0}, command = {0}, module = {0}, file = {0};
    PyConfig_InitPythonConfig(&empty);
    PyConfig_InitPythonConfig(&unparsed);
    PyConfig_SetBytesArgv(&unparsed, 1, (char *[]){"python"});
    argv_at = first_word_only_in(&unparsed, &empty);
    parse(&command, 3, (char *[]){"python", "-c", "x"});
    parse(&module, 3, (char *[]){"python", "-m", "x"});
    parse(&file, 2, (char *[]){"python", "x"});
    run_at = first_word_only_in(&command, &module);
    if (first_word_only_in(&module, &command) != run_at + 1 || first_word_only_in(&file, &command) != run_at + 2)
        refuse("this version of Python is not known");
}

static void swap_words(config *one, config *other, int first, int count) {
    for (int i = first; i < first + count; i++) {
        long word = one->words[i];
        one->words[i] = other->words[i];
        other->words[i] = word;
    }
}

static object *list_of(char **strings, object *(*convert)(const char *)) {
    long count = 0;
    while (strings[count]) count++;
    object *list = PyList_New(count);
    for (long i = 0; i < count; i++) PyList_SetItem(list, i, convert(strings[i]));
    return list;
}

static void run_job(int argc, char **argv) {
    config parsed, *own = _Py_GetConfig();
    if (!parse(&parsed, argc, argv)) run_cold();
    swap_words(own, &parsed, argv_at, ARGV_WORDS);
    swap_words(own, &parsed, run_at, RUN_WORDS);
    object *arguments = PyList_New(own->words[argv_at]);
    for (long i = 0; i < own->words[argv_at]; i++)
        PyList_SetItem(arguments, i, PyUnicode_FromWideChar(((wchar_t **)own->words[argv_at + 1])[i], -1));
    object *fits = PyObject_CallFunction(function("begin_job"), "NNN", arguments, list_of(argv, PyUnicode_DecodeFSDefault),
                                         list_of(environ, PyBytes_FromString));
    if (!fits || !PyObject_IsTrue(fits)) run_cold();
    exit(Py_RunMain());
}

// Taking the modules apart at the end would copy most of the template's pages, and cost five times the rest of a short job. So
// where nothing could show it, Py_FinalizeEx returns as soon as it has run the atexit functions. Only its caller knows the exit
// code, and that call goes through no table, so we get between them by a jump at the function's start.
static struct __attribute__((packed)) jump { unsigned char load_rax[2]; int (*to)(void); unsigned char jump_rax[2]; } overwritten;
static void *finalizer[5]; // for __builtin_setjmp
static bool can_return;    // sys.exit in Python 3.13 finalizes by another way

static bool swap_start_of_finalize(void) {
    struct jump *start = (struct jump *)Py_FinalizeEx, present = *start;
    char *page = (char *)((uint64_t)start & -PAGE);
    if (mprotect(page, (char *)(start + 1) - page, PROT_READ | PROT_WRITE | PROT_EXEC) < 0) return false;
    *start = overwritten;
    overwritten = present;
    mprotect(page, (char *)(start + 1) - page, PROT_READ | PROT_EXEC);
    return true;
}

static int finalize(void) {
    if (!swap_start_of_finalize()) return -1;
    can_return = true;
    return __builtin_setjmp(finalizer) ? 0 : Py_FinalizeEx();
}

static object *call(const char *name) { return PyObject_CallFunction(function(name), NULL); }

static bool is_audited;

static int notice_audit_hooks(const char *event, object *arguments, void *unused) {
    (void)arguments, (void)unused;
    is_audited |= !strcmp(event, "sys.addaudithook");
    return 0;
}

// A hook of ours would show, since many versions check the arguments of sys.audit only while there is one. That same check
// tells whether the job has one, and calls none. So we have one only in the other versions.
static bool always_checks_audits;

static bool checks_audits(void) {
    bool has_refused = !PyObject_CallFunction(function("audit"), "i", 1);
    PyErr_Clear();
    return has_refused;
}

// The last of a job's atexit functions. No tracer or audit hook of the job's may see our code, and no error of ours may show.
static object *at_exit(object *self, object *thaw) {
    (void)self;
    object *none = Py_BuildValue("");
    if (!always_checks_audits) is_audited = checks_audits();
    bool is_unseen = !is_audited && !PyEval_GetFrame() && call("gettrace") == none && call("getprofile") == none;
    object *answer = is_unseen ? call("end_job") : NULL;
    bool is_done = answer && PyObject_IsTrue(answer);
    if (is_done && can_return) __builtin_longjmp(finalizer, 1);
    if (is_done) PyObject_CallFunction(function("set_modules_aside"), "O", thaw);
    PyErr_Clear();
    return none;
}

// A library with a pool of threads, as OpenBLAS is, ends them before a fork and starts them again when it next needs them.
static void end_thread_pools(void) {
    pid_t child = fork();
    if (child == 0) _exit(0);
    waitpid(child, NULL, 0);
}

// The command is: python [FLAGS] -c TEMPLATE.PY MANIFEST IMAGE MODULES
static int make_template(int argc, char **argv, char **environment) {
    (void)environment;
    static struct method hook = {"at_exit", at_exit, METH_O, NULL};
    if (!_Py_GetConfig || !Py_RunMain) refuse("its command is not CPython 3.9 or later");
    is_template = true;
    config first;
    PyConfig_InitPythonConfig(&first);
    if (PyConfig_SetBytesArgv(&first, argc, argv).failed || Py_InitializeFromConfig(&first).failed) refuse("Python does not start");
    PyConfig_Clear(&first);
    find_fields();
    script = PyDict_New();
    if (!PyRun_StringFlags(argv[argc - 4], FILE_INPUT, script, script, NULL) ||
        !PyObject_CallFunction(function("load"), "sN", argv[argc - 1], PyCFunction_NewEx(&hook, NULL, NULL)) ||
        !PyObject_CallFunction(function("describe"), "sy", argv[argc - 3], asked)) {
        PyErr_Print();
        _exit(1);
    }
    is_template = false;
    if ((always_checks_audits = checks_audits())) PySys_AddAuditHook(notice_audit_hooks, NULL);
    end_thread_pools();
    overwritten = (struct jump){{0x48, 0xb8}, finalize, {0xff, 0xe0}};
    swap_start_of_finalize();
    save_process(argv[argc - 2], run_job);
    _exit(0);
}

typedef int main_function(int, char **, char **);
typedef int start_function(main_function *, int, char **, void *, void *, void *, void *);

__attribute__((visibility("default"))) int __libc_start_main(main_function *pythons, int argc, char **argv, void *init, void *fini,
                                                             void *linkers_fini, void *stack_end) {
    (void)pythons;
    start_function *start = (start_function *)dlsym(RTLD_NEXT, "__libc_start_main");
    return start(make_template, argc, argv, init, fini, linkers_fini, stack_end);
}
#endif
